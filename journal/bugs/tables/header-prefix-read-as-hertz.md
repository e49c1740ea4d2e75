# A header's MHz was read as Hz, or dropped

Found by a model.

**Symptom.** 2 under `间隔(兆Hz)` or `MHzSpacing` was saved as 1 or 2 channels instead of 160, and the result was `solved`.

**Cause.** 2e9aa85 refused only ASCII letters before Hz. A header with several units, or a unit before a letter, counted as one without a unit.

**Fix.** A letter of any alphabet, or a Chinese numeral, before Hz is refused. So is a header that mentions a unit if none is applied to its column.

**Test.** `tests/model/test_misread_tables.py::test_header_whose_unit_would_be_lost_is_refused`
