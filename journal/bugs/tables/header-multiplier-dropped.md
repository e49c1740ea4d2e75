# The multiplier in a header was dropped

Found by a model.

**Symptom.** The value 3 under `Spacing (x 200 kHz)` became 3 kHz. A unit that did not end the header, as in `kHz spacing`, was dropped too.

**Cause.** Only the last word of a header was read.

**Fix.** `tables/header_units.py` reads the unit anywhere in a mapped header, and refuses a multiplier. A distance in steps of exactly the plan's unit is a number of channels, and passes.

**Test.** `tests/model/test_misread_tables.py::test_distance_header_with_another_multiplier_than_the_unit_is_refused`
