# A large first night retunes cells on the air for new cells that had free channels

Found by the `core` tester (a model).

**Symptom.** Among 160 joining operators, a hub's six new cells all took channel 1, and their six neighbours left it.

**Cause.** Nearly all members had `current` channels, so the checkpoint came before the search. It chose a new cell's channel from that member's own rules alone.
The shared search then took the channel for an established one.

**Fix.** A member with new shared cells sends provisional channels, and moves those cells to free channels once it has its neighbours' ends. No link is deferred before that.

**Test.** `tests/core/test_first_night_retunings.py`, `test_checkpoint_gives_new_cells_free_channels`.
