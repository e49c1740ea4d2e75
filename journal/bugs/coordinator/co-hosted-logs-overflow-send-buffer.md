# Full logs of co-hosted members closed their connection

Found by a model, in the [design review](../../reviews/design-review.md).

**Symptom.** In process, ten updates of 8 MiB for one host closed its connection (K33).

**Cause.** A replica wrote all updates of one step into a 32 MiB buffer.

**Fix.** [The outbox](../core/reads-prevent-catch-up.md) writes them as the buffer drains.

**Test.** `tests/coordinator/test_large_messages.py::test_full_logs_of_co_hosted_members_arrive`
