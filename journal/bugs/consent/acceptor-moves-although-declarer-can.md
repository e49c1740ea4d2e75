# A declarer's simulcast cells did not move together

Found by a model.

**Symptom.** The declarer had three cells under `max_distinct` 1, and a free channel. The acceptor was retuned.

**Cause.** `_repair_alone` took a failure of the ejection chain as final, and the chain never passes through a rule over three or more cells.

**Fix.** As in [acceptor-moves-before-declarer](acceptor-moves-before-declarer.md).

**Test.** `tests/core/test_needless_retuning.py::test_declarer_moves_all_cells_of_a_rule_before_the_acceptor`
