# Reverting a reused name ended accepted terms

Found by a model.

**Symptom.** A refuted revision pointed an edited constraint at another operator. After `revert`, the accepted terms no longer bound.

**Cause.** Terms were [reinstated](revert-unbinds-accepted-terms.md) only if the previous revision lacked the name. The checker had the same condition.

**Fix.** They are reinstated whenever the terms under the name change, so also after a removal and a new use with the same peer.

**Test.** `tests/core/test_reverted_terms.py`
