# A band plan that adds no channel ends a refutation

- **Found by:** a model.
- **Symptom:** A proof uses the band plan at an offline participant, and a new plan only withdraws an unused channel. The owner becomes `blocked`, and its neighbour goes from `incomplete` to `solved` on the owner's channel. 0.5.0 passes.
- **Cause:** The leader knew only the plan's version, so any new plan removed the proof.
- **Fix:** The registry stores the plans that proofs use, and the leader keeps a proof unless the present plan has a channel that the proof's plan lacks.
- **Failed attempt:** Comparing successive plans in the leader's memory. A new leader removed the proof, and so did the return of a channel that the proof's plan had.
- **Cost:** One row for each such plan. Any added channel still ends the proof, because only the offline participant knows whether it can use that channel.
- **Test:** `tests/core/test_outdated_proofs.py::test_withdrawn_channel_keeps_a_refutation_with_an_offline_participant`
