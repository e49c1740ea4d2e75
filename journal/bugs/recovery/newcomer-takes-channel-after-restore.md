# After a restore, a newcomer took an incumbent's channel

**Found** by a model ([recovery-by-copying.md](../../decisions/recovery-by-copying.md)). The incumbent was refuted, where without the restore the newcomer is.

**Cause.** The incumbent had deferred the unknown name. Its completion and the newcomer's change raced, and the later one was refuted.

**Fix.** The leader delays a member's first commit, or its own completion, while an online member with an older state defers their link.

**Cost.** Such an attempt waits up to 4 s. If the incumbent needs longer, the newcomer still commits first, and the incumbent lists it.

**Test.** `tests/core/test_lost_histories.py::test_newcomer_with_a_saved_document_takes_no_channel_after_a_restore`.
