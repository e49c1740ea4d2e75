# Without a coordinator, a swap switched a radio off although neither cell could start

Found by the `gate` tester (a model), in the first check of the links.

**Symptom.** The radio was off for the whole outage.

**Cause.** Only a start asked the neighbours, so a cell agreed to a wave without them. A member without a document also answered that its link may have changed.

**Fix.** Without a leader, a cell agrees only if its neighbours have answered. A member without a state in force answers like any other.

**Test.** `tests/clearance/test_current_facts.py::test_swap_without_a_leader_stops_a_radio_only_if_the_cells_can_start`.
