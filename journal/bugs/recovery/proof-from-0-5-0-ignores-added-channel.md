# A proof that 0.5.0 had stored ignored an added channel

Found by a model.

**Symptom.** A revision stayed refuted until an offline participant returned.

**Cause.** Its row names no band plan, which read as using none.

**Fix.** Every participant of such a proof counts as using [the plan that it last reported](upgrade-keeps-outdated-proof.md).

**Test.** `tests/core/test_outdated_proofs.py::test_added_channel_ends_a_proof_that_0_5_0_stored`
