# `transmit` gave a waiting cell its uncleared target

Found by the `radios` tester (a model).

**Symptom.** A hook that writes all channels started the cell on a neighbour's channel.

**Cause.** `watch` repeated its last delivered channel whenever the cell claimed it.

**Fix.** The agent supplies the channels that cells keep, which are the confirmed ones.

**Test.** `tests/product/test_watch_instructions.py::test_resumed_watch_leaves_a_waiting_cell_on_the_channel_of_a_retuning_by_hand`.
