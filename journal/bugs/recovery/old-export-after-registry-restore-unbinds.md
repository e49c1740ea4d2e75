# An older export after a lost disk and registry unbinds a later acceptance

- **Found by:** a model.
- **Symptom:** With an empty disk and a registry from before the operator's first document, an unforced export with an `accepted` section drops a later acceptance, and the operator is `solved` on the declarer's channel.
- **Cause:** The copy's age is unknown, so any `accepted` section counted as a stated withdrawal.
- **Fix:** A copy of unknown age stops an unconfirmed replacement that lacks one of its acceptances, as any other copy does.
- **Cost:** The latest export also needs `--force` if the neighbour was offline during the withdrawal.
- **Test:** `tests/core/test_outdated_exports.py::test_export_after_a_lost_disk_and_registry_keeps_a_later_acceptance`
