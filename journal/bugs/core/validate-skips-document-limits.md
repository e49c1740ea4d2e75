# `validate` accepted tables past the limits

Found by a model.

**Symptom.** Two tables of 1,500 cells were valid, and `apply` refused them.

**Cause.** Only each table's rows were counted.

**Fix.** `merge_tables` checks the merged counts and sizes.

**Test.** `tests/model/test_misread_tables.py::test_cell_limit_holds_across_tables`
