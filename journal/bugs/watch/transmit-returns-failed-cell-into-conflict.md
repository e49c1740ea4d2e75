# `transmit` could put a failed cell back on a channel that had come into conflict

Found by the simulator, once its hooks applied `transmit`.

**Symptom.** A radio that a failed run had moved returned to its confirmed channel, against a constraint that had bound or been deferred since.

**Cause.** That channel stays claimed, which keeps neighbours from starting on it, but says nothing of those that were already there.

**Fix.** The agent leaves such a cell out of `transmit`.

**Test.** `tests/simulator/test_seeded_hook_bugs.py`, with `return_into_conflict`, and `tests/clearance/test_new_and_lost_cells.py::test_cell_on_a_deferred_link_does_not_return_from_an_unconfirmed_channel`.
