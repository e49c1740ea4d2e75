# An acceptance that fits retuned a third operator

Found by a model.

**Symptom.** The declarer could not move, and `accept --dry-run` moved two of the acceptor's cells, which were under `max_distinct`. The save retuned a third operator.

**Cause.** The acceptor left the accepted constraints to the declarer, and did not try to move alone after the declarer had failed. The priorities decided.

**Fix.** If an accepted constraint is still violated when the declarer's priority arrives, the acceptor tries once to move alone. Cost: further solver calls, within the same limit of 64. The channels may still differ from the preview's if several fit.

**Test.** `tests/product/test_acceptance_retuning.py::test_acceptor_moves_alone_before_a_third_operator`
