# A Chinese or short title above the notes loses its unit

Found by a model. It breaks C11.

**Symptom.** With `所有间隔的单位均为MHz` ("all distances are in MHz") or `Distances: MHz` above the column `notes`, `apply --wait` saves a distance of 2 as two channels and exits with 0. The cells are 50 kHz apart instead of 2 MHz. In the first column, both titles are refused.

**Cause.** `check_title_units` in `model/tables/misreadings.py` takes up to two words for the skipped column's own label (99a26639). It counts words by spaces, which Chinese and Japanese lack.

**Fix.** Only a unit without other words, directly above an ignored column, is that column's label. Notes have no unit, and the top right corner is a usual place for a table's. A bare Hz that no word follows is a unit too.

**Cost.** A label such as `Centre MHz` above an ignored column is refused if another column has numbers without a unit.

**Test.** `tests/model/test_title_above_notes.py`
