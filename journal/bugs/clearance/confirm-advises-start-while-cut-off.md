# On a cut-off agent, `confirm` advised a start into a conflict

Found by the `gate` tester (a model).

**Symptom.** Its reply had `may_transmit` for a target that a new constraint ruled out.

**Cause.** Only reads checked the links.

**Fix.** The replies to `confirm`, `clear` and `mode` do too.

**Test.** `tests/product/test_link_checks.py::test_confirmation_advises_no_start_while_nobody_answers`.
