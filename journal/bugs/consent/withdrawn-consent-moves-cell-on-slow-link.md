# A vote in flight moved a cell after its consent was withdrawn

Found by the `core` tester (a model).

**Symptom.** With a slow uplink, a withdrawal of consent got 200, and an epoch that was decided afterwards moved the cell under that consent.

**Cause.** The reply waited 3 s for the verdict and ignored the timeout. Only locks were compared with the stored votes. The simulator's checker had the same gap: it held a withdrawal to bind only after a later read or vote.

**Fix.** `list_unconfirmed_pins` compares the stored votes with the saved consent. The write then waits for a read, as a lock does, and gets 503 without one. So does its repeat, and the status names the cell meanwhile. The agent also tells the neighbours that need its vote, which end the attempt if they reach the leader first. A withdrawal without such a vote costs no round trip, and also succeeds offline. The checker now holds every acknowledged withdrawal to bind.

**Test.** `test_withdrawal_is_not_acknowledged_while_a_sent_vote_may_move_its_cell`, and `tests/core/test_pinned_withdrawals.py`.
