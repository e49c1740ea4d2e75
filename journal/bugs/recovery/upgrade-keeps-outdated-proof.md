# An upgrade keeps a proof that the band plan has outdated

Found by a model. It breaks P3.

**Symptom.** Under a leader of 0.5.0, a change is refuted because the band plan lacks a neighbour's other channel. That neighbour goes offline, the plan gains the channel, and the leader is upgraded. The change stays `unsatisfiable` until the neighbour returns, and then commits. It showed in both runs on real processes. If the plan is published after the upgrade, the result is `pending` at once.

**Cause.** `ProofTable.set_band_plan` in `core/leader/proofs.py` gave a proof of 0.5.0 the plan's version at the upgrade (c84909ac), although it may have used an earlier one.

**Fix.** The row does not say which plan it used, but the member table has the version that each participant last reported, and an agent checks its proofs against that plan.
A new leader dates the proof by those versions (`Leader.complete_plan_versions`).

**Cost.** 0.5.0 kept no earlier plan to compare. If an offline participant has missed any change of the plan, also one that only withdrew channels, the change is `pending` from the upgrade until that participant returns.

**Test.** `tests/core/test_upgraded_proofs.py::test_channel_added_before_the_upgrade_ends_a_proof`.
