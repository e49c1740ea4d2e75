# A cold solve was recorded as a nightly run

**Found by** a model. Both ended in one step of the leader. The epoch was `nightly`, and `solve --cold --wait` got no verdict.

**Cause.** A step decides one epoch, and the nightly run overwrote its kind.

**Fix.** The run takes the next epoch if a cold solve or a recovery has this one.

**Test.** `tests/core/test_change_verdicts.py`.
