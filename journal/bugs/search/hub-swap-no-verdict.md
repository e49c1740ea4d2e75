# A swap between a hub and 600 neighbours had no verdict in ten minutes

**Found by** a model. The joint attempt had 423 of the 601 initiators after 600 s.

**Cause.** Each proof against the hub names one neighbour, so the cycle grew by one operator for each audited joint attempt.

**Fix.** A cycle of three or more is also tried together with all changes that wait only for it.

**Result.** The model's script passed in 142 s, and its control in 79 s, both with their setup, in one run each.

**Cost.** One more joint attempt for such a cycle. If one of the added changes is contradictory, the cycle still grows by one operator at a time.

**Test.** `test_swap_with_all_neighbours_of_a_hub_does_not_take_an_attempt_for_each` in `tests/core/test_swaps.py`.
