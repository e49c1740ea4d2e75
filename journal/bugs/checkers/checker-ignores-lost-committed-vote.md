# The history checker ignores a committed vote that its voter loses

Found by chaos seed 15700000010. **Open.** The checker is unchanged.

**Symptom.** It reports that epochs do not protect the channel that an operator was last told (P12).

**Cause.** That operator had voted to leave the channel, and an epoch committed the vote. Its disk was replaced before it reported that epoch, and the registry was then lost. The checker keeps the earlier channel.

**Test.** `tests/chaos/test_lost_vote_protection.py` is expected to fail, and shows that a vote which keeps the channel is reported.
