# Two pending withdrawals exited with 0

**Found by** a model. Behind a refuted revision, `unshare --keep-constraints` and the removal of a mirroring constraint gave no warning.

**Cause.** The command took a change for a withdrawal only if it unbound something at once. The agent [missed mirrored consent](../consent/mirrored-withdrawal-not-reported.md).

**Fix.** Any change that removes standing or accepted consent is a withdrawal.

**Test.** `tests/product/test_write_guards.py::test_withdrawal_behind_a_refuted_revision_exits_with_4`.
