# A band plan ended an offline member's refutation

Found by a model.

**Symptom.** Its neighbour became `solved` on that member's channel.

**Cause.** Any new plan removed a proof that used the old one at an offline participant, and the exclusions with it.

**Fix.** Such a proof stays until one of its owners is online. The cost is that the cooperative stays `partial` until then, even if the new plan ends the contradiction.

**Test.** `tests/core/test_offline_owner_band_plan.py`
