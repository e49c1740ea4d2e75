# A lying neighbour could forge consent to its constraint

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** An operator loses its disk, and applies a file without `accepted`.

**Cause.** The agent took those entries from the neighbour's copy, which nothing authenticated.

**Fix.** The registry's fingerprint covers every own end of the lost state. If all neighbours have returned a copy and it matches none of their keys,
the replacement [stops once](outdated-copy-returns-consent.md) before it takes any acceptance.

**Limit.** The fingerprint is one sum, so it shows nothing while another end has to be guessed: beside an offline neighbour or a name that has not joined, or after a lost registry.
A wrong guess and a forged copy then give the same mismatch. Stopping for each would stop most recoveries of a hub, and members that lie are outside the threat model.

**Test.** `tests/core/test_inference_limits.py::test_altered_copy_adds_no_consent_after_a_lost_disk`.
