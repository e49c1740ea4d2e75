# An upgrade keeps a proof that the band plan has outdated

Found by the `search6` tester (a model). It breaks P3.

**Symptom.** Under a leader of 0.5.0, a change is refuted because the band plan lacks a neighbour's other channel. That neighbour goes offline, the plan gains the channel, and the leader is upgraded. The change stays `unsatisfiable` until the neighbour returns, and then commits. It showed in both runs on real processes. If the plan is published after the upgrade, the result is `pending` at once.

**Cause.** `ProofTable.set_band_plan` in `core/leader/proofs.py` gives a proof of 0.5.0 the plan's version at the upgrade (c84909ac), although it may have used an earlier one.

**Not fixed.** No fix was tried. The row does not say which plan it used.

**Test.** `tests/core/test_upgraded_proofs.py::test_channel_added_before_the_upgrade_ends_a_proof`, a strict expected failure.
