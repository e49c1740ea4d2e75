# Exempt and extra engines exhausted a hub's memory

Found by a model, on real processes, after [the first limit](concurrent-searches-exceed-memory-estimate.md).

**Symptom.** A hub with 19,900 rules and 100 MiB of free `RLIMIT_DATA` logged `MemoryError` and restarted from its store when 24 neighbours changed at once.

**Cause.** The regular engines could take all available memory, and the exempt and extra ones were built on top without a check.
A discarded engine also kept its rules until the next full garbage collection, because its cells form reference cycles.

**Fix.** Regular engines get two thirds of the memory. Every engine beyond the second is built only if its estimate and 8 MiB are available.
Otherwise attempts share the existing engines by preemption (`search_pool.py`). A discarded engine frees its rules at once.

**Failed attempt.** Preempting only searches whose turn had ended: with two hubs that wait for each other, 19 of 48 changes were open after 300 simulated seconds.
Now the lowest rank also preempts the newest search, and all commit within 35 s.

**Cost.** Without memory for another engine, searches yield and are repeated, and a change may wait for another's turn. The first two engines and a cold solve's are not checked,
nor is the growth of a running search.

**Test.** `tests/core/test_engine_memory_limit.py`
