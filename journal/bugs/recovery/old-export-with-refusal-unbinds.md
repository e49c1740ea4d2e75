# An older export with a refusal unbinds a later acceptance

- **Found by:** a model.
- **Symptom:** After a lost disk, an unforced export that declines a since accepted constraint unbinds it, and the operator is `solved` on the declarer's channel.
- **Cause:** The guard skipped all acceptances if the file had no `accepted` section, although those that the file declines do not return.
- **Fix:** The guard checks the acceptances that the file itself declines. Cost: such a file needs confirmation.
- **Test:** `tests/core/test_outdated_exports.py::test_export_with_a_refusal_keeps_a_later_acceptance`
