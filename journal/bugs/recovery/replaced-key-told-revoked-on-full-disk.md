# An agent with a failing disk took a replaced key for a revocation

Found by a model.

**Symptom.** A member that had once been readmitted got a new key while its disk was full. Its `watch` removed every cell.

**Cause.** d6b5b5c2 took the applied epoch for 0 while the core was restarting.

**Fix.** It uses the last durable epoch then.

**Test.** `tests/coordinator/test_refusal_reason.py::test_key_from_after_a_readmission_is_told_of_its_replacement`
