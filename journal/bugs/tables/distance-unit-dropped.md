# A unit in a header or number format was dropped

Found by a model.

**Symptom.** 2 under `Spacing (MHz) min.` or `间隔(兆赫)`, or with the format `0 [$MHz]`, became two channels.

**Cause.** Only a trailing Latin unit was read, and a currency symbol counted as padding.

**Fix.** A mapped header's unit may stand anywhere, also as an English or Chinese word. A currency symbol is literal text.

**Test.** `tests/model/test_misread_tables.py::test_unit_is_read_anywhere_in_a_mapped_header`
