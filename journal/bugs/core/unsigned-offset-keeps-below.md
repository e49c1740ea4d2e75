# An offset that was edited from -0.6 to +0.6 stayed below

Found by a model.

**Symptom.** The spreadsheet stored 0.6, and `apply` printed "No change".

**Cause.** The absent column `direction` kept the saved direction, which the sign had given.

**Fix.** An unsigned distance in place of a saved `below` is refused. C11 (two readings are refused) and C12 (an absent column keeps a field) conflict here, and only the refusal cannot give a wrong channel. The cost is that such a table needs a sign or the column.

**Test.** `tests/model/test_misread_tables.py::test_unsigned_offset_over_a_saved_negative_one_is_refused`
