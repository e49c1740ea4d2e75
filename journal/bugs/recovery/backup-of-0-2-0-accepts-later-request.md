# A backup of 0.2.0 accepted a later request

Found by a model.

**Symptom.** A constraint was removed before the upgrade and declared again after it. Restoring a backup from before the removal accepted it.

**Cause.** That of [the standing consent](backup-of-0-2-0-grants-standing-consent.md): `accepted` was derived from an outdated link.

**Fix.** The same comparison with the neighbour's copy removes the entry.

**Test.** `tests/core/test_converted_consent.py::test_backup_with_outdated_links_adds_no_consent`
