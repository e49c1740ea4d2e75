# An edit of an export was held with an earlier unsatisfiable save

Found by the `clients` tester (a model).

**Symptom.** A new cell got no channel, because the export had rewritten the `current` of a held cell.

**Cause.** Saves that change the same entry form one unit.

**Fix.** An edit of only the `current` of a cell in force ties no saves together, since no search reads it.

**Test.** `tests/clearance/test_statements.py::test_export_beside_a_held_save_holds_no_other_edit`.
