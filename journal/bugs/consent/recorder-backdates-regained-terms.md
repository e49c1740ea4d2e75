# The simulator reports revived terms in an epoch before the loss

**Found** by the simulator: loss seed 14000001929 at d877f01c (P11, "revives removed terms"). It was a false report of the simulator, and no wrong answer of an agent.

**Symptom.** The report names epoch 11, which precedes every fault of the seed, and a constraint that was never removed.

**Cause.** A backup has one revision in force, and a later one saved that changes a constraint's terms. The later one commits, and then both the store and the registry are restored.
The neighbour's copy returns the later terms, and the earlier revision adopts them, because they bound before the loss.
`Recorder._record_regained_terms` writes them into the one record of that revision, which the epochs before the loss share. `check_regained_terms` then finds terms in a past epoch that had not been saved yet.

**Fix.** The history keeps each save's earlier terms as of each disk loss. `check_regained_terms` no longer counts against an epoch the terms that its revision lacked until a later loss,
if the last revision in force before that loss had them, and the registry was lost too. Terms that were removed, or never in force, are still reported.

**After a rollback.** Loss seed 15440000040 at 813cf779 gave the same false report. A silently rolled-back registry had named the earlier revision again before the disk was lost, so that one counted as the last in force.
The last revision is now the one that most recently came into force for the first time. Later commits change that seed's faults, so the tests have a scripted case.

**Limit.** The other checkers still read the one record of a revision.

**Tests.** `test_checker_accepts_later_terms_that_a_restored_revision_regains` and `test_checker_reports_other_terms_that_a_restored_revision_regains` in `tests/simulator/test_regained_terms.py`.
