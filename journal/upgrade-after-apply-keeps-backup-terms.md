# An upgrade during a recovery keeps a backup's acceptance

Found by the `tools8` tester (a model). **Open.** A regression against 0.5.0, which breaks P12.

**Symptom.** A member on 0.5.0 restores a backup that accepts distance 2, although it has since accepted distance 3. It applies a file without `accepted`, which waits for
its offline neighbour, and is then upgraded. The neighbour returns the acceptance of distance 3. The member keeps distance 2, and is later `solved` 2 channels away.
The neighbour lists its constraint as unbound. The same happens if the upgrade precedes the file, and the registry is then lost.

**Cause.** In 0.5.0, a copy replaces every acceptance of its sender's constraints. In 0.6.0, `LostEntries._restore_consent` replaces only those in `Header.inherited_accepted`,
which the save of the replacement sets, so it is empty after a save on 0.5.0. In the second order, `Header.has_lost_document` is unset, because 0.5.0 applied the answer to the report,
and the registry's loss ends the other sign of an old store.

**Not tried.** The first start on a store of 0.5.0 could derive both fields from `in_force`, `restored_consent` and the saved document.

**Test.** `tests/core/test_upgraded_recovery.py::test_returned_acceptance_outlasts_an_upgrade_during_the_recovery` is expected to fail in both orders, and passes with a plain restart.
`scripts/reproductions/history/upgrade-after-apply-keeps-backup-terms.py` shows the first order on real processes.
