# A neighbour's retunings starved a save during an announcement

Found by the `sheets` tester (a model). Moving the check into a thread caused it.

**Symptom.** With a check of 2.5 s and one retuning a second, a save got no reply in 40 s, and neither did a later lock.

**Cause.** The check was repeated whenever any channel in force had changed meanwhile.

**Fix.** It is repeated only if a cell has left a withdrawn channel, since no other channel affects its answer.

**Test.** `test_retuning_between_remaining_channels_repeats_no_check`.
