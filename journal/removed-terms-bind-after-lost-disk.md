# After a lost disk, a removed constraint's terms bound under its reused name

**Found by** the `core5` tester (a model).

**Symptom.** The operator applied its file, removed a constraint and reused the name. When the neighbour returned, the removed terms bound.

**Cause.** `adopt_entries` saw a removal only in a stored document, and that revision had been pruned.

**Fix.** It reads the recorded removals too, which are kept while a copy is awaited. While a revision is refuted, the terms still return.
Only removals after the last replacement of the lost document count.

**Test.** `test_late_copy_returns_no_removed_terms`.

**Open.** If the registry is lost too, the terms still return, although the removals are kept longer. Those cases are expected failures.
They also return beside an intact registry, if the simulator's client edits, removes and declares the constraint at intervals of 5 s. The cause was not traced.
`test_late_copy_returns_no_terms_that_a_client_removed_beside_an_intact_registry` is the expected failure.
