# `revert` removed a satisfiable constraint of the revision in force

Found by a model.

**Symptom.** A deferred constraint was refuted only by a lock of the saved revision. `revert` dropped the lock and the constraint, and both cells were `solved` on one channel (A4).

**Cause.** Every proof against the revision in force counted, although the locks of the saved revision restrict it.

**Fix.** A proof does not count if such a lock has narrowed one of its cells. A first version ignored every proof with such a lock, and a model showed that `revert` then never ended a refutation with a lock on a cell of one channel. If the constraint is unsatisfiable without the lock too, it takes a second `revert`.

**Test.** `tests/product/test_protections.py::test_revert_keeps_a_deferred_constraint_that_only_a_reverted_lock_contradicts`
