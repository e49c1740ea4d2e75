# Unrelated saves kept the radios of a swap waiting

Found by the `limits` tester (a model).

**Symptom.** 24 cells waited for as long as two members kept saving.

**Cause.** Any new own target or change of a link made a cell refuse older waves.

**Fix.** Only a change of the targets in its own wait does.

**Test.** `tests/clearance/test_cycles.py::test_route_is_retuned_while_its_members_keep_saving`.
