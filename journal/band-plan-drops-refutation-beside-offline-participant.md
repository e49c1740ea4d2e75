# A band plan that adds no channel ends a refutation

- **Found by:** the `core4` tester (a model).
- **Symptom:** A proof uses the band plan at an offline participant, and a new plan only withdraws an unused channel. The owner becomes `blocked`, and its neighbour goes from `incomplete` to `solved` on the owner's channel. 0.5.0 passes.
- **Cause:** The leader knew only the plan's version, so any new plan removed the proof.
- **Fix:** None yet. The test is an expected failure.
- **Test:** `tests/core/test_outdated_proofs.py::test_withdrawn_channel_keeps_a_refutation_with_an_offline_participant`
