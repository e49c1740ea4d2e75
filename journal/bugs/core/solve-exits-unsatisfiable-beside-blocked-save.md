# `cooperative solve --wait` exited with 3 beside a blocked save

Found by the `guard` tester (a model), on real processes.

**Symptom.** The exit code meant unsatisfiable, although nothing was refuted.

**Cause.** The command took every `partial` epoch without conflicts for one with a refutation.

**Fix.** A `partial` epoch without a refutation gives exit code 5.

**Test.** `test_solve_beside_a_blocked_save_is_not_unsatisfiable` in `tests/coordinator/test_partial_solve.py`.
