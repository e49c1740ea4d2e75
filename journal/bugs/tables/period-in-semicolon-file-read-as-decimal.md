# `7.600` kHz in a file with semicolons was 7.6 kHz

Found by the `clients` tester (a model).

**Symptom.** A shift of 7600 kHz was saved a thousand times too small.

**Cause.** Only a decimal comma elsewhere in the files made the period suspect.

**Fix.** Semicolons do so too, if the band plan is wide enough for the other reading.

**Test.** `test_period_in_a_file_with_semicolons_may_group_thousands_within_the_plan` in `tests/model/test_shared_grammars.py`.
