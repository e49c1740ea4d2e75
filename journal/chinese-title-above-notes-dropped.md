# A Chinese or short title above the notes loses its unit

Found by the `search6` tester (a model). It breaks C11.

**Symptom.** With `所有间隔的单位均为MHz` ("all distances are in MHz") or `Distances: MHz` above the column `notes`, `apply --wait` saves a distance of 2 as two channels and exits with 0. The cells are 50 kHz apart instead of 2 MHz. In the first column, both titles are refused.

**Cause.** `check_title_units` in `model/tables/misreadings.py` takes up to two words for the skipped column's own label (99a26639). It counts words by spaces, which Chinese and Japanese lack.

**Not fixed.** No fix was tried. Put the unit in the column's header.

**Test.** `tests/model/test_title_above_notes.py::test_unit_of_distances_is_refused_above_the_notes`, a strict expected failure.
