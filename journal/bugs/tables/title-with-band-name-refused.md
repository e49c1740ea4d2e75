# A title with "Hz" in a name was refused

Found by a model.

**Symptom.** `GSM900MHz channel plan` and `HZ-Telecom sites` exited with 2. 0.5.0 read them.

**Cause.** f188d5e8 searched titles with the headers' pattern, which matches anywhere.

**Fix.** In prose, only a whole word that follows no number is a unit, and a bare Hz needs "in", a colon or a bracket.

**Test.** `tests/model/test_misread_tables.py::test_name_in_a_title_is_no_unit`
