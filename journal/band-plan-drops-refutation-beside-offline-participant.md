# A band plan that adds no channel ends a refutation

- **Found by:** the `core4` tester (a model).
- **Symptom:** A proof uses the band plan at an offline participant, and a new plan only withdraws an unused channel. The owner becomes `blocked`, and its neighbour goes from `incomplete` to `solved` on the owner's channel. 0.5.0 passes.
- **Cause:** The leader knew only the plan's version, so any new plan removed the proof.
- **Fix:** The leader keeps the proof unless a later plan may have added a channel. Still open: a new leader does not know the earlier plans, so it removes the proof if that participant is still offline (the case with `has_failover`, an expected failure).
- **Test:** `tests/core/test_outdated_proofs.py::test_withdrawn_channel_keeps_a_refutation_with_an_offline_participant`
