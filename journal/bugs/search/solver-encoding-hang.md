# The SAT encoding ran whole, in the event loop

Found by a model.

**Symptom.** Beside a solved site of 20 cells with 1,600 channels, a small change that needed the SAT solver got its reply after 66 s.

**Cause.** `LocalSolver` encoded every rule when it was created, in time and memory quadratic in the channels. Repair, pruning, counting and the scans of tables had no bound either.

**Fix.** Rules whose encoding is estimated at over about a second go to `LazySolver`. It has an order encoding with thresholds on demand, checks each model against the rules, and adds
clauses only for violations. It is a generator that counts its work, so a step can end between any two rules. A full formula is discarded, and the query continues in each half
of a cell's channels, which keeps it complete. Repair pauses and continues in the next step. Pruning and counting, which completeness does not need, stop at a budget. Large tables have an index.

Encoding in slices was rejected because it bounds no memory, and a child process because the core would no longer be deterministic.

**Cost.** Small documents keep the whole encoding. Above the limit, a hard instance has weaker propagation and its nogoods are not widened. Counting skips a cell whose relations
times channels exceed 262,144. The bound is for each search, and an agent runs up to 48. Loading 200,000 rules is still one step, measured at 2.7 s.

**Test.** `tests/agent/test_limits.py::test_agent_answers_through_a_save_a_what_if_a_refutation_a_restart_and_an_audit`, `tests/search/test_lazy_solver.py`
