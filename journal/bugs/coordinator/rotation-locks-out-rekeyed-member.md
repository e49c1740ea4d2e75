# A rotation locked out an offline member whose key had been replaced

Found by a model.

**Symptom.** After the coordinator's disk was lost, the member was listed as `revoked`, and `rotate-ca finish` did not wait for it.

**Cause.** 7d36d642 took every revoked key for a removed member.

**Fix.** Only the removal record decides that.

**Test.** `tests/coordinator/test_restored_rotation.py::test_offline_member_with_a_replaced_key_needs_the_authority`
