# A forced clearance applied to a later target

Found by the `interfaces` tester (a model).

**Symptom.** A repeated request, or a late click, cleared the cell onto a third operator's channel.

**Cause.** The request named no target, and its idempotency key was dropped.

**Fix.** The command, the page and the client name the target, and the agent stores each cell's last key.

**Test.** `tests/clearance/test_cell_state.py::test_forced_clearance_covers_no_later_target`.
