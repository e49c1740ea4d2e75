# A resumed `watch` switched off a working cell outside its window

Found by the `radios` tester (a model).

**Symptom.** An event without a run stopped the cell, and the agent still had it on the air.

**Cause.** `watch` took a second claim for a failed run, left the cell out, and turned that absence into a stop.

**Fix.** Only a run has `changes`.

**Test.** `tests/product/test_watch_instructions.py::test_resumed_watch_leaves_a_waiting_cell_on_the_channel_of_a_retuning_by_hand`.
