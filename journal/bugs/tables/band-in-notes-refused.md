# A band in the notes or the title made a table unreadable

Found by a model.

**Symptom.** `hall,1-11,2.4 GHz`, `north,1..5,900 MHz` and the title `Sub-GHz sites` exited with 2. 0.5.0 read them.

**Cause.** The check for unquoted lists took `..` for a decimal point, and knew no band's name. `current` had no exception for one.

**Fix.** Common band names after a range are notes, also after `current` or `locked`. More labels above the header are known. A note such as `900 MHz` after a distance is still refused, since `2,900 MHz` has two readings.

**Test.** `tests/model/test_titles_and_notes.py::test_band_beside_channel_numbers_is_ignored`
