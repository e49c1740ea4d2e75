# A change that fits retuned a neighbour

Found by a model.

**Symptom.** The preview moved three own cells, and the save moved the neighbour's cell instead.

**Cause.** `_repair_alone` took a failure of the ejection chain as final, and the chain never passes through a rule over three or more cells.

**Fix.** As in [acceptor-moves-before-declarer](../consent/acceptor-moves-before-declarer.md), which also covers the initiator.

**Test.** `tests/core/test_needless_retuning.py::test_initiator_moves_all_cells_of_a_rule_before_its_neighbour`
