# Names that a spreadsheet rounded became one cell

Found by a model.

**Symptom.** Three cells named `4.60001E+14` were saved as one cell with three channels.

**Cause.** Only channels and distances were checked for scientific notation, and a repeated name is a valid layout.

**Fix.** A name in scientific notation or in a date's form is refused, unless it has the apostrophe that `export` writes. A workbook's number of over 15 digits is given in scientific notation, because its further digits are lost.

**Test.** `tests/model/test_misread_tables.py::test_name_that_a_spreadsheet_converted_is_refused`
