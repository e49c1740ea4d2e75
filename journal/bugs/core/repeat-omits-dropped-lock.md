# A repeated write did not name what it dropped

**Found by** a model. After a lost reply, the repeat had no `changes`.

**Cause.** Only the revision was stored with the idempotency key.

**Fix.** The first 100 effects, and the count of any others, are committed with the revision.

**Cost.** One row for each of the last 1,000 such writes.

**Test.** `tests/product/test_write_guards.py::test_repeat_of_a_write_names_what_it_dropped_also_after_a_restart`.
