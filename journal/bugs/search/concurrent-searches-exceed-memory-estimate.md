# Concurrent searches exceed the memory estimate of a document

Found by a model, while it fixed [solver-encoding-hang](solver-encoding-hang.md). Shown in the simulator, and not on real processes.

**Symptom.** A hub with 4,950 rules was checked for 14 MiB. With the changes of 24 neighbours open at once, it allocated 41 MiB. The first measurement, 98 MiB, included the simulator's recorder.

**Cause.** Each of up to 48 open searches has its own `LocalProblem` and solver. The estimate covers about three problems and one solver.

**Fix.** The pool's limit is the lower of 48 and the number of engines that fit into the available memory, but at least 2. The peak is now 8 MiB.
Sharing the rules between engines was rejected: they refer to cells that hold one attempt's links, and each engine would still have its solver.

**Cost.** Under short memory, changes wait for an engine. The engines that prevent deadlock and starvation needed [a further fix](concurrent-searches-exhaust-memory.md).

**Test.** `tests/core/test_concurrent_search_memory.py`. It now gives the agent the estimate as its available memory, and keeps the recorder from copying the document.
