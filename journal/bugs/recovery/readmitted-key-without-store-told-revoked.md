# A readmitted agent without a store took a replaced key for a revocation

Found by reading [a related fix](replaced-key-told-revoked-on-full-disk.md).

**Symptom.** `watch` removed cells that were in force.

**Cause.** The agent dated its key by the epoch of its store, which was 0.

**Fix.** It also reads its saved revocations, which show that its key followed that removal. If they are lost too, or a co-hosted operator has updated them, it still assumes the revocation, which takes its radios off the air. A key from before the removal has the same files then.

**Test.** `tests/coordinator/test_refusal_reason.py::test_readmitted_key_without_a_store_is_told_of_its_replacement`
