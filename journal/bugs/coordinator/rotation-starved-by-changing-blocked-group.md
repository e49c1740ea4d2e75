# A rotation starved while a blocked neighbour came and went

Found by a model.

**Symptom.** A rotation stayed `blocked` for as long as one of six blocked neighbours undid and repeated its change every 20 s.

**Cause.** Each change of the component restarted the subgroups' turns.

**Fix.** A changed component keeps its next turn's time, and skips the subgroups that were tried in the last ten minutes.

**Test.** `tests/core/test_blocked_subgroups.py::test_every_subgroup_gets_its_turn_while_a_member_comes_and_goes`
