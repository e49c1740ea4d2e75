# The feed skipped a verdict that a pending revision followed

Found by a model.

**Symptom.** A follower got revision 2 `unsatisfiable`, 3 `pending` and 4 `solved`, and never revision 3's verdict.

**Cause.** With one stored change above `after`, the reply was the latest result, even if that was `pending`.

**Fix.** That change is replayed if its revision or status is new. A mere retuning stays one `pending` result, so that a
follower which skips replays gets it at once. `watch_assignments` yields the `pending` result after the replay.

**Cost.** An HTTP follower gets that `pending` result only when its next poll times out.

**Test.** In `tests/product/test_watch.py`: `test_feed_delivers_the_verdict_that_a_pending_revision_follows`.
