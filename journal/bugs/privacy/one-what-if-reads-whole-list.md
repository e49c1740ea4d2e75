# One what-if gave a neighbour a cell's whole channel list

Found by the `privacy` tester (a model), on real processes.

**Symptom.** A what-if with one probe cell on each of 200 channels was `unsatisfiable`, and its explanation named the 30 constraints on the owner's list.
`get disclosure` said 1 of 30. The same worked with one probe cell and 200 tables, and for a private cell that an offset ties to a shared one.

**Cause.** The budget charged a nogood as one answer, whatever its size, and only if it went directly to the asker. The audit chose its own core, so it could
also name constraints that the search had never used.

**Fix.** Every derivation passes `AttemptScope.log_nogood`, which reports the channels that its constraints imply (`record_exclusions`). The budget and
`get disclosure` take that one report, and extend it through ties (`model/ties.py`). The derivation of a what-if lists the charged constraints, and the audit
may use no other with the asker. See [the decision](../../decisions/what-if-budget.md).

**Test.** `tests/core/test_what_if_inference.py`.
