# A multiplier or an unconverted unit above the header was dropped

Found by a model.

**Symptom.** With `x 200 kHz` above `distance`, or the title `Unit: MHz`, 4 was saved as 4 channels. A redundant unit was refused.

**Cause.** The check looked only for a plain unit in the same column, and not at the values.

**Fix.** Any unit in a title, and any frequency above `distance`, is refused if a number below has no unit. A frequency in a title, as in "410 MHz band", passes.

**Test.** `tests/model/test_misread_tables.py::test_row_of_units_above_the_header_is_refused`
