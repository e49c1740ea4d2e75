# `lock` during a recovery locked an outdated `current`

Found by a model.

**Symptom.** Two cells were retuned once the neighbour returned.

**Cause.** A result without channels was taken for a cell that never had one.

**Fix.** The command refuses while the status has `has_unknown_channels`. If the registry was lost too, the member looks like a newcomer, and `current` is still used.

**Test.** `tests/product/test_failed_requests.py::test_lock_is_refused_while_the_channels_in_force_are_unknown`
