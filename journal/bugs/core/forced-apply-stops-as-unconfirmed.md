# `apply --force` did not confirm a replacement beside an offline neighbour

Found by a model.

**Symptom.** After a lost disk, the replacement was saved, and counted as lost again when the neighbour returned.

**Cause.** The command sent `force` only after a 409, and none came.

**Fix.** It sends `force` with the first request.

**Test.** `tests/product/test_lost_disk.py::test_forced_replacement_stays_confirmed_when_a_neighbour_returns`
