# A lying neighbour can forge consent to its constraint

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** An operator loses its disk, and applies a file without `accepted`.

**Cause.** The agent takes those entries from the neighbour's copy, which nothing authenticates.

**Open.** Members that lie are outside the threat model.

**Test.** `tests/core/test_inference_limits.py::test_altered_copy_adds_no_consent_after_a_lost_disk`, an expected failure.
