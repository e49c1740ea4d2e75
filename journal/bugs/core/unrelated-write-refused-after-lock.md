# During an outage, one lock made every later write get 503

Found by a model.

**Symptom.** A cell was moved and locked back while the coordinator was down. That write got 503, as documented, but so did every later one, although each was saved.

**Cause.** A write waited for any unconfirmed lock of the saved document.

**Fix.** Only a write that states a lock waits. Others are acknowledged with a warning. A command checks its own input, since its patch lacks a lock that is already saved. A repeated `revert` states the saved locks.

**Test.** `tests/product/test_write_races.py::test_only_a_write_that_states_a_lock_waits_for_an_earlier_one`
