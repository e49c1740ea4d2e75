# `3,500 MHz` or `HZ` in a title made a table unreadable

Found by a model.

**Symptom.** `Rules for the 3,500 MHz band` and `HZ-01 sites` exited with 2. 0.5.0 read them.

**Cause.** The comma was read as a decimal one, which gave a step of 3.5 MHz. A bare Hz counted as a unit before digits and Chinese.

**Fix.** Such a comma groups thousands of MHz, and a bare Hz counts only if no word or number follows.

**Test.** `tests/model/test_titles_and_notes.py::test_name_or_band_in_a_title_is_ignored`
