# A neighbour's readmission was read as a lost revision

Found by a model.

**Symptom.** An agent that was restored with the registry stayed `recovering`, although its backup was the latest.

**Cause.** A missing link was taken for a lost own removal, but a revocation drops links too.

**Fix.** A copy names the epoch in which its sender last came into force. If that is after the backup, a missing link shows no loss. A real lost removal of that link then goes unnoticed too.

**Test.** `tests/core/test_loss_detection.py::test_readmission_of_a_neighbour_is_no_loss`
