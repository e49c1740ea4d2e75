# A replica served an expired certificate after a clock correction

**Found by** a model. It had started 400 days behind. Once it led, everything answered 503.

**Cause.** It renewed after 30 days of monotonic time.

**Fix.** It compares the wall clock every second, and retries a failed write. An agent also keeps its certificate if a replica
with such a clock sends one that is about to expire.

**Test.** `tests/coordinator/test_outdated_certificates.py::test_replica_renews_its_certificate_after_a_clock_correction`, and the
test after it.
