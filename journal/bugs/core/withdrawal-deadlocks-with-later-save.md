# Beside a held save, a withdrawal and another save blocked each other

Found by the `core` tester (a model), on real processes.

**Symptom.** Neither came into force, with everybody online.

**Cause.** The withdrawal was held because the proof named its cell. Its pin blocked the rest, and nothing was released before the rest had committed.

**Fix.** A proof holds the edit of a cell only if that can end it. Held units are also released beside a blocked rest.

**Test.** `test_withdrawal_and_a_save_that_moves_its_cell_both_commit_beside_a_held_save` in `tests/core/test_remainder_attempts.py`.
