# A neighbour and the administrator together can confirm channels that are shared only with others

**Found** in the project's own journal ([fingerprint-key-given-to-strangers.md](fingerprint-key-given-to-strangers.md)), and reproduced in process.

**Trigger.** The neighbour is given any cell, and they guess all the member's declarations and shared channels.

**Cause.** One fingerprint covers all links, and every neighbour holds its key.

**Open.** They hold all that a lost agent has for its own guess.

**Test.** `tests/core/test_inference_limits.py::test_key_of_a_neighbour_confirms_no_channel_that_is_shared_only_with_another`, an expected failure.
