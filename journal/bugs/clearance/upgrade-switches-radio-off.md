# The upgrade from 0.6.0 switched off a radio after a recent swap

Found by the `tools` tester (a model).

**Symptom.** Two cells had swapped channels on 0.6.0, and both radios had followed. After the upgrade, one hook was told to switch its radio off.

**Cause.** 0.6.0 had no confirmations, so the conversion lets each cell also claim the channels that it left in the last 24 hours. The two claims formed a cycle, which was broken like a swap that has yet to happen.

**Fix.** Such a row is marked as converted. It takes part in no cycle, and waits for its operator's confirmation, as the upgrade steps say.

**Options.** Dropping the claims, or clearing every converted cell, would also clear a cell whose neighbour has not yet left its channel, which `test_upgrade_clears_no_cell_onto_the_channel_that_a_recent_retuning_has_yet_to_leave` forbids. Telling a hook the target again in place of the stop was built, and the `gate` tester (a model) showed that it starts into a conflict if the swap has not happened. The cost: a swap of the last 24 hours needs a confirmation even with hooks.

**Test.** `tests/clearance/test_upgraded_swap.py`.
