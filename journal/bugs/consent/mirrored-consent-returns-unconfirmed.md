# An older file restored mirrored consent unasked

**Found by** a model. After the mirroring constraint was removed, `apply` of an older file bound the neighbour's again without `--force`.

**Cause.** The record of withdrawals had only standing and accepted consent.

**Fix.** It uses [`find_withdrawn`](mirrored-withdrawal-not-reported.md), in both directions.

**Test.** `tests/product/test_write_guards.py::test_mirrored_consent_returns_only_with_confirmation`.
