# An outdated refusal drops an acceptance after both disks are lost (open)

Found by the `core6` tester (a model).

**Symptom.** The member is `solved` on its neighbour's channel.

**Cause.** By reading, `compare_declaration` counts a refusal in an unconfirmed file as decided.

**Fix.** None was attempted.

**Test.** `scripts/reproductions/history/older-refusal-drops-acceptance-after-both-losses.py`
