# One refuted constraint kept its whole deferred link unbound

Found by the `core` tester (a model), on real processes.

**Symptom.** A later, satisfiable constraint with the same neighbour never bound.

**Cause.** A deferred member was added with all its entries, or not at all.

**Fix.** The completion holds the entry that the proof names, as for a first revision.

**Test.** `test_refuted_constraint_on_a_deferred_link_holds_only_itself` in `tests/core/test_remainder_attempts.py`.
