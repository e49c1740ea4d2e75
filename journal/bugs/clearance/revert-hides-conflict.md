# A revert, or an unchanged table after an export, hid a conflict on the air

Found by the design review of 0.7.0 (a model) and the `interfaces` tester (a model).

**Symptom.** In the observation mode, a cell was confirmed on a neighbour's channel. After an export was applied, a revert or the operator's own table ended the listed conflict, with both radios on one channel.

**Cause.** Any `current` that differed from the saved one counted as a correction, and the export had changed the saved one.

**Fix.** The write path decides once what a write states. A revert states nothing, and neither does an exported value or the value that it replaced.

**Test.** `tests/clearance/test_statements.py::test_conflict_of_a_confirmed_channel_outlasts_an_export_and_its_undoing`.
