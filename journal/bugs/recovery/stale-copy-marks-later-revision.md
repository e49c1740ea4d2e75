# A copy from before a withdrawal leaves a link unverified

**Found** by the simulator (loss seed 15440000266, P6), and traced by a model. **Open.** Both ends list each other, and no channel is wrong.

**Symptom.** While b is offline, a restores a backup and then withdraws an acceptance. The registry is lost, a returns to an old disk, and its replacement accepts again and is refuted.
When b returns, the link stays unverified until a later revision of a commits.

**Cause.** b never learned of the withdrawal, so its copy has the acceptance. `mark_outdated_ends` marks the revision in force for lacking that entry, although the copy predates that revision.

**Not tried.** Comparing the copy's `written_epoch` with the state's epoch. The state may be a replacement that was committed without that copy, and its mark must stay (P12).

**Test.** `test_copy_from_before_a_withdrawal_leaves_no_link_unverified` in `tests/core/test_needless_outdated_mark.py` is the expected failure. [A related case](../core/needless-outdated-mark.md) has the same symptom.
