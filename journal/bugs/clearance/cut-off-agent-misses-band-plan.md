# A cut-off agent started a shared cell on a channel that a later plan had withdrawn

Found by the `gate` tester (a model).

**Symptom.** The neighbour knew the plan, and still answered that nothing had changed.

**Cause.** The query named only the link.

**Fix.** It names the plan's version too. A private cell has nobody to ask, and follows the last plan that its agent knows.

**Test.** `tests/clearance/test_current_facts.py::test_neighbour_with_a_later_band_plan_lets_no_cell_start`.
