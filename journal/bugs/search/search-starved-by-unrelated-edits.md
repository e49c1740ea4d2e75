# Unrelated edits starved a neighbour's search

Found by a model.

**Symptom.** A change that needs 9 s of a neighbour's local search had no verdict after 180 s, while that neighbour edited an unconstrained private cell once a second.

**Cause.** Every commit that changed a cell or a rule discarded the SAT solver, its lemmas, the clique counter and the adopted values of each open attempt. The solver's variables were the bits of wide masks, which any edit shifts.

**Fix.** An edit now retires only the cells that a chain of rules connects to the edited ones. They get new variables, and their rules are encoded again once the other cells have a model.
The old clauses share no variable with the others, so learned clauses stay valid. An empty core may come from the old clauses, and is derived again without them. The lazy solver also keeps its splits and cores, and counting keeps its other vertices.

**Cost.** Retired clauses stay until they exceed `max_encoding_cost`, so a formula can reach about three times that bound. The solver is then rebuilt. An edit of a cell that rules connect to the conflict still restarts the local search.
Any edit makes the lazy solver repeat the check of its present model.

**Test.** `tests/search/test_unrelated_edits.py`
