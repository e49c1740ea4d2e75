# The removal of a request did not wait for a vote that mirrors it

Found by the `copies` tester (a model). The fix for [a vote in flight](withdrawn-consent-moves-cell-on-slow-link.md) was incomplete.

**Symptom.** `remove constraint` exited with 0, and a later epoch moved the cell under the neighbour's equal constraint.

**Cause.** The reply waited only if the write added a pending withdrawal, and those are computed from the links in force.

**Fix.** It also waits if the write adds an unconfirmed pin.

**Test.** `test_removal_of_a_request_waits_for_a_sent_vote_that_mirrors_it`.
