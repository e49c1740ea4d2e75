# `?revision=R` waited although R was in force

Reported as a lead by a model.

**Symptom.** The poll, and `wait_for_assignment(revision=R)`, waited until their timeouts while a later revision was
blocked.

**Cause.** Both raised R to the saved revision.

**Fix.** Once R is covered, the poll gives a later revision one second, and then returns the latest result, which is
`pending`. The client reads R's verdict by that epoch's number.

**Cost.** None.

**Test.** In `tests/product/test_watch.py`: `test_wait_for_a_covered_revision_ends_beside_a_later_pending_one`.
