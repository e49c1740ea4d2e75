# The acceptor moved before the declarer

Found by the `core` tester (a model).

**Symptom.** With `max_distinct` among the declarer's rules, `accept` retuned the acceptor although the declarer could move.

**Cause.** `_repair_alone` took a failure of the ejection chain as final, and the chain never passes through a rule over three or more cells.

**Fix.** The local solver decides after the chain fails, for one step, and at most 64 times in an attempt. Cost: an agent that cannot move alone now creates a SAT solver. Left open: rules that the solver cannot decide in one step. Further steps do not help by themselves, because the neighbour learns the priorities meanwhile, and moves.

**Test.** `tests/core/test_needless_retuning.py::test_declarer_moves_all_cells_of_a_rule_before_the_acceptor`
