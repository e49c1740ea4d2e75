# The acceptor moved before the declarer

Found by a model.

**Symptom.** With `max_distinct` among the declarer's rules, `accept` retuned the acceptor although the declarer could move.

**Cause.** `_repair_alone` took a failure of the ejection chain as final, and the chain never passes through a rule over three or more cells.

**Fix.** The local solver decides after the chain fails. One step of it was too little for 200 cells under one rule, so it gets up to 64 in an attempt. The agent withholds its priority and values meanwhile, or the neighbour would move. After that the priorities decide, so that hard own rules do not stop a change that is easy for the neighbour. Cost: an agent that cannot move alone now creates a SAT solver.

**Test.** `tests/core/test_needless_retuning.py::test_declarer_moves_all_cells_of_a_rule_before_the_acceptor`
