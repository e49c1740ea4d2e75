# An older export after two restores unbinds a later acceptance

- **Found by:** a model.
- **Symptom:** After restores of both the store and the registry, an unforced export with an `accepted` section drops a later acceptance, and the operator is `solved` on the declarer's channel.
- **Cause:** Unless the registry named the lost state, any `accepted` section counted as a stated withdrawal.
- **Fix:** A copy that is newer than the restored store is checked. Cost: an export from after a withdrawal that the neighbour missed may need confirmation.
- **Test:** `tests/core/test_outdated_exports.py::test_export_after_two_restores_keeps_a_later_acceptance`
