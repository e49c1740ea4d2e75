# An outdated refusal dropped an acceptance after both disks were lost

Found by a model.

**Symptom.** The member was `solved` on its neighbour's channel.

**Cause.** `compare_declaration` counted any entry under the constraint's name as a decision, although an unconfirmed file may be outdated.
An acceptance of earlier terms hid the later acceptance of an edit in the same way. A forced file without `accepted` was not checked at all, although it asks for those entries to return.

**Fix.** Each unbound constraint of such a neighbour stops the replacement once, unless the operator has confirmed a decision on it since the loss. The status names them all, up to ten.

**Cost.** One more `apply` after both disks are lost, also for a request that was declined or never accepted.

**Test.** `tests/core/test_lost_links.py::test_only_a_confirmed_decision_drops_an_acceptance`.
