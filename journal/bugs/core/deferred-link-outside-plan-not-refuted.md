# A deferred constraint on a cell without a channel in the plan got no verdict

Found by earlier testers (models); it was a known issue of 0.7.0.

**Symptom.** It stayed unbound beside a neighbour's blocked save.

**Cause.** While the link was deferred the cell counted as private, and the completion kept its withdrawn channel.

**Fix.** Once the member is online, the agent saves its document again, as for any shared cell outside the plan.

**Test.** `test_deferred_link_without_a_channel_in_the_plan_is_refuted_beside_a_blocked_save` in `tests/core/test_blocking_limits.py`.
