# A neighbour and the administrator together can confirm channels that are shared only with others

**Found** in the project's own journal ([fingerprint-key-given-to-strangers.md](../privacy/fingerprint-key-given-to-strangers.md)), and reproduced in process.

**Trigger.** The neighbour is given any cell, and they guess all the member's declarations and shared channels.

**Cause.** One fingerprint covers all links, and every neighbour holds its key.

**Open.** They hold all that a lost agent has for its own guess. Two executions have the same inputs: a has lost its disk, b is offline, and a tests its file with the key from c and the registry's fingerprint;
or c and the administrator test a guess with the same two. A key for each link would end both, so a restored member could no longer confirm its ends towards an offline neighbour. That was not built. Neither party can test a guess alone.

**Test.** `tests/core/test_inference_limits.py::test_key_of_a_neighbour_confirms_no_channel_that_is_shared_only_with_another`, an expected failure.
