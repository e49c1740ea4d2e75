# A waiting cell that was renamed in an export counted as on the air on its target

Found by the `radios` tester (a model).

**Symptom.** It read `may transmit: yes` on a neighbour's channel.

**Cause.** A rename was recognised only by the saved `current`, and the export has the target there.

**Fix.** The removed cell's present and earlier targets count too.

**Test.** `tests/clearance/test_statements.py::test_cell_that_is_renamed_in_an_export_is_not_on_its_target`.
