# After a restore, `watch` retuned an `unknown` cell onto a neighbour's channel

Found by the `history` tester (a model).

**Symptom.** An `unconfirmed` event without a run moved the cell back to a released channel.

**Cause.** `watch` undid a failed event from its own record of the radios.

**Fix.** Only a run has `changes`, and an `unknown` cell is in no field of an event.

**Test.** `tests/product/test_watch_instructions.py::test_unknown_cell_is_in_no_field_of_an_event`.
