# The audit of a batch's search waited for an agent that had left it

Found by the simulator: seed 490098 with `--observation`, and seed 34 with held saves too.

**Symptom.** An attempt stalled without a fault until the leader's timeout. The searches that the audit had reached stayed paused meanwhile.

**Cause.** A later save, or the end of the search, makes an agent leave. It then ignored the audit's requests. The leader ends other attempts
when an initiator's sync lacks them, but this kind has no initiator.

**Fix.** An agent that gets a request of such an audit, and has left it or its search, refuses it, and the sender aborts. A first version sent the abort
to the leader directly. The root had not reported the audit yet, so it learned of the end only with its next sync, 15 s later.

**Test.** `tests/core/test_abandoned_audits.py`.
