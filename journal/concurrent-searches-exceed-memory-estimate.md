# Concurrent searches exceed the memory estimate of a document (open)

Found by a model, while it fixed [solver-encoding-hang](solver-encoding-hang.md). Shown in the simulator, and not on real processes.

**Symptom.** A hub with 4,950 rules was checked for 14 MiB. With the changes of 24 neighbours open at once, it allocated 98 MiB.

**Cause.** Each of up to 48 open searches has its own `LocalProblem` and solver. The estimate covers about three problems and one solver.

**Not fixed.** Two fixes were considered and not tried. Sharing the rules between engines needs a new `LocalProblem`, because its rules refer to
cells that hold one attempt's links. Fewer engines for a large document would let a few hard changes take them all, so the pool must first be able to suspend a search.

**Test.** `tests/core/test_concurrent_search_memory.py::test_concurrent_searches_stay_within_the_memory_estimate_of_the_document`, an expected failure.
