# `kilo-hertz` in a header was read as Hz

Found by a model.

**Symptom.** A separation of 100 kHz became one channel.

**Cause.** A prefix had to be known and adjacent, and a unit directly after a letter was skipped.

**Fix.** A prefix may be separated, `SpacingMHz` has a unit, and any other letter before Hz is refused.

**Test.** `tests/model/test_misread_tables.py::test_unit_is_read_anywhere_in_a_mapped_header`
