# An upgrade changed the answer of an old epoch

**Found by** a model. After an upgrade under load, `?epoch=N` of an `unsatisfiable` result had an `unbound`
list that 0.5.0 had not reported.

**Cause.** [Such results gained their lists](../clients/watch-misses-enforcement-while-refuted.md), which earlier releases had stored too.

**Fix.** A history entry says whether its result has them. A refutation that stands through the upgrade gains them in the next
epoch that the agent applies, as a change of its result.

**Cost.** A trailing field in each history entry.

**Test.** `tests/core/test_upgraded_history.py`.
