# One accepted number disabled hooks for good

Found by the design review of 0.7.0 (a model).

**Symptom.** After a poll with `last_sequence` 10^18, every confirmation of a run was refused.

**Cause.** The store continued above that number, which was the limit of the API.

**Fix.** A sequence above 10^15 that the store lacks is refused, and the limit is 2^63 - 1, so such a store works again.

**Test.** `tests/product/test_watch_instructions.py::test_sequence_far_above_the_clock_is_refused`.
