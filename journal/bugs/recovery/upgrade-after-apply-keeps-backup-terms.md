# An upgrade during a recovery kept a backup's acceptance

Found by a model. A regression against 0.5.0, which broke P12.

**Symptom.** A member on 0.5.0 restores a backup that accepts distance 2, although it has since accepted distance 3. It applies a file without `accepted`, which waits for
its offline neighbour, and is then upgraded. The neighbour returns the acceptance of distance 3. The member kept distance 2, and was later `solved` 2 channels away.
The same happened if the upgrade preceded the file, and the registry was then lost. A withdrawn acceptance returned in the same way.

**Cause.** In 0.5.0, a copy replaces every acceptance of its sender's constraints. In 0.6.0 it replaces only `Header.inherited_accepted`, which the save of the replacement sets,
and only with `Header.has_lost_document`, which the answer to the report sets. 0.5.0 sets neither.

**Fix.** The first start on an earlier store derives both (`core/agent/upgraded_recovery.py`). An acceptance from an edit after the replacement is not inherited.
The first version [inherited too many](upgrade-drops-stated-acceptance.md).

**Same kind.** A comparison in process ran 0.5.0 for the first steps of a recovery, and this release for the rest: 270 combinations of order, upgrade step and backup.
It also showed a `KeyError` in `RevisionLog.list_stored`. 0.5.0 deletes the identifier of a snapshot that a delta still needs, and a restored registry named its number.

**Cost.** If the registry is restored on 0.5.0 during the recovery of a lost document, the upgraded agent can take a neighbour's copy for outdated, and stop the replacement once for each neighbour.

**Open.** The registry is restored on 0.5.0, before the file is applied, to a backup whose revision in force the restored store has. The backup's acceptance stays, as it does on 0.5.0.
That store looks like one that lacks only a revision that was never in force, where a neighbour's outdated copy must override nothing. `registry_restored_on_0_5_0` is the expected failure.

**Test.** `tests/core/test_upgraded_recovery.py`. `scripts/reproductions/history/upgrade-after-apply-keeps-backup-terms.py` shows the first order on real processes.
