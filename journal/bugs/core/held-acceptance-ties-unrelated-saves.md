# A held acceptance tied the later saves of two other cells together

Found by the `core` tester (a model), on real processes.

**Symptom.** A save that fitted was held with an unsatisfiable save of another cell.

**Cause.** The row of a save kept its entries in force while one entry was held, and merged every later save of those.

**Fix.** The row keeps only the held entries.

**Test.** `test_entries_in_force_tie_no_later_saves_to_a_held_acceptance` in `tests/core/test_remainder_attempts.py`.
