# A repeated withdrawal reported success while the consent still bound

**Found** by a model, on real processes.

**Symptom.** Behind a refuted revision, a second `apply` printed "No change" and exited with 0, and a second `unshare` said that the cell was not shared.
`patch`, `add --replace` and `unshare --keep-constraints` did as `apply`, and `remove cell` exited with 0 the first time. The page shows each reply's warning, so it was not affected.

**Cause.** A command recognised a withdrawal only by its own difference to the saved document. The agent's list skipped removed cells.

**Fix.** The status has `pending_withdrawals`. Every command that can state consent reports them and exits with 4. A repeated `remove` still exits with 2, and now reports them too.
Consent on a removed cell is listed too.

**Cost.** Such a command waits up to 3 s for its verdict if an earlier revision is not in force, and a withdrawal is pending.
`apply` also exits with 4 if the pending withdrawal is not in its file. Beside an agent of 0.5.0, the commands behave as before.

**Test.** `tests/product/test_protections.py::test_repeated_withdrawal_says_that_the_consent_still_holds` and the two after it.
`scripts/reproductions/history/repeated-withdrawal-reports-success.py` shows it on real processes.
