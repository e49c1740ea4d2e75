# A replica exited after missing `finish` and the next `start`

**Found by** a model. It held key 2, and claimed to lack key 3.

**Cause.** It tried only its current key to decrypt the next one.

**Fix.** It also tries its successor, which then becomes the current one.

**Test.** `tests/coordinator/test_outdated_certificates.py::test_replica_that_missed_a_finish_follows_the_next_start`.
