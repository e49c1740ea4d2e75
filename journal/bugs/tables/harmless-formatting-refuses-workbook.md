# Formatting that changed no reading refused a workbook

Found by the `clients` tester (a model).

**Symptom.** A colour highlight that restated `General`, a white header on a pattern or a table style, and the format `"yes";;"no"` were refused for false reasons.

**Cause.** Any conditional number format counted as a change, and any fill that was not solid as white.

**Fix.** The text under the conditional format is compared with the cell's own, every colour of a fill counts, and a format's word is read as that word.

**Test.** `test_formatting_that_changes_no_reading_refuses_nothing` in `tests/model/test_workbook_visibility.py`.
