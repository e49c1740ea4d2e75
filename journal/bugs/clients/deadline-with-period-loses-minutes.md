# A deadline of `18.30` was published as 18:00

Found by the `clients` tester (a model).

**Symptom.** Cells went off 30 minutes early. The commands' own `UTC+08:00` was refused.

**Cause.** `datetime.fromisoformat` takes a fraction after the hour, and any character before the time.

**Fix.** One pattern defines the accepted forms. A local time that the clocks skip or repeat is refused.

**Test.** `test_time_is_read_in_each_spelling` in `tests/model/test_shared_grammars.py`.
