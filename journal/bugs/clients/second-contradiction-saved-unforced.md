# A second contradiction was saved without `--force`

Found by the `interfaces` tester (a model).

**Symptom.** Beside a held contradiction, a contradictory rule gave exit code 0.

**Cause.** The solver names only the first contradiction, and the command compared that with the saved one.

**Fix.** The search goes on without the rules of each saved contradiction.

**Test.** `test_contradiction_beside_a_held_one_needs_force` in `tests/product/test_command_texts.py`.
