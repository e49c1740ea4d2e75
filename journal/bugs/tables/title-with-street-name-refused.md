# A name or a band in a Russian or Japanese title was refused

Found by a model.

**Symptom.** `Сеть 400 МГц`, Herzen Street, and `Sites by C/S` exited with 2. 0.5.0 read them.

**Cause.** 99a26639 searched titles for those units without word boundaries, and without the exception for a frequency.

**Fix.** Whole words are transliterated first, so the rules for Latin units apply. `(KC)` after words with those initials, and `by C/S`, are no units. Excusing every abbreviation in capitals was undone, because it let `Frequencies (MC)` pass.

**Test.** `tests/model/test_titles_and_notes.py::test_name_or_band_in_a_title_is_ignored`
