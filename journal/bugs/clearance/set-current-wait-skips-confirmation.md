# `set --current --wait` dropped its confirmation after a timeout

Found by the `clients` tester (a model).

**Symptom.** The document had the new `current`, but a neighbour was cleared onto that channel.

**Cause.** Outside the observation mode, the command confirmed only after the verdict, so that the confirmation followed the new target.

**Fix.** The write itself claims the channel, and the command confirms before it waits. A cell that is confirmed while an undecided save replaces its target is not sent back to that target.

**Test.** `tests/clearance/test_statements.py::test_cell_that_is_confirmed_with_the_save_of_its_lock_stays_there`. `tests/clearance/test_statements.py::test_edited_current_counts_outside_the_mode_and_releases_no_channel`.
