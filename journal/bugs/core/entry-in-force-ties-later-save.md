# An entry that had come into force tied a later save to a held one

Found by seed 18 of `simulate --faults --held --observation`.

**Symptom.** A save that only gave standing consent was held with a contradiction on other cells (H1).

**Cause.** The row of a pending save had been merged into that of a later one. When the earlier save came into force, its keys stayed in that row.

**Fix.** A save first removes from the rows each of its keys that only one row has, and whose saved version is in force.

**Test.** `test_entry_that_has_come_into_force_ties_no_later_save_to_a_held_one` in `tests/core/test_held_independence.py`.
