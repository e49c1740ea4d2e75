# A swap that fitted an offline member stayed blocked

**Found by** a model. Both halves stayed `blocked` until the member returned, and then committed without moving it.

**Cause.** An empty nogood that assumes a fixed member is not audited, so the leader did not know that this half needed the other. It opened only a relaxed joint attempt, which ignores the fixed channels.
If both halves were blocked in that way, it opened none.

**Fix.** The leader also opens an ordinary joint attempt for an owner and the blocked changes that it awaits, and for neighbours that fixed members block: each pair, and each connected group of up to 8.

**Failed attempt.** At first that included revisions that only wait for a deferred member. Their joint attempts committed nothing, again and again (loss seed 8130000120).

**Cost.** Those attempts repeat, every 64 s in the end, while the changes stay blocked. A change has at most 8 at once.

**[Fixed later](blocked-changes-through-third-operator.md).** Two blocked changes whose owners are no neighbours, and that need each other only through a third operator's cells.

**Test.** `test_swap_that_fits_an_offline_member_commits` in `tests/core/test_swaps.py`.
