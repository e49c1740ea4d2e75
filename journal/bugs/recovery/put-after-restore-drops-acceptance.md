# An intact agent deleted its acceptance after a registry restore

**Found by** a model. A refuted member without channels corrected its document with a `PUT`. It then saved a revision without its acceptance, and was `solved` on the declarer's channel.

**Cause.** The fix for [a backup's withdrawn consent](restore-revives-withdrawn-consent.md) let a neighbour without a link drop the store's entries, with no evidence that the store was old.

**Fix.** A copy removes an entry only if the registry has a revision in force that the store lacks, or if the entry was in force in a restored backup.

**Test.** `tests/core/test_lost_entries.py::test_acceptance_that_was_never_in_force_outlasts_a_restored_registry`.
