# The simulator reports revived terms in an epoch before the loss

**Found** by the simulator: loss seed 14000001929 at d877f01c (P11, "revives removed terms"). **Open.** It is a false report of the simulator, and no wrong answer of an agent.

**Symptom.** The report names epoch 11, which precedes every fault of the seed, and a constraint that was never removed.

**Cause.** A backup has one revision in force, and a later one saved that changes a constraint's terms. The later one commits, and then both the store and the registry are restored.
The neighbour's copy returns the later terms, and the earlier revision adopts them, because they bound before the loss.
`Recorder._record_regained_terms` writes them into the one record of that revision, which the epochs before the loss share. `check_regained_terms` then finds terms in a past epoch that had not been saved yet.

**Not tried.** The recorder could keep a revision's terms for each period in which it is in force. The checker is unchanged, because exempting terms that were saved later would weaken it.

**Test.** `tests/simulator/test_regained_terms.py::test_checker_accepts_later_terms_that_a_restored_revision_regains` is expected to fail. It also shows that the same epoch passes the checkers before the restore.
