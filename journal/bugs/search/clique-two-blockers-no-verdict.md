# A full clique that lost a channel to two outside cells got no verdict

- **Found by** a model.
- **Symptom.** Twelve mutually separated cells of two operators had 12 channels. A third operator moved two cells to channel 1, each separated from half of them. It was `pending` after 610 s.
- **Cause.** A count confined a member only by its own list, so the clique looked exactly full.
- **Fix.** A count ignores the channels that stored unary nogoods exclude, and logs those nogoods as premises of the claim. An operator that has taken part in
  a count also sends such a nogood to a lower neighbour, for a value that this neighbour has sent. The messages and the audit's checker are unchanged.
- **Rejected.** Claims that assume the outside cells' values. They need a new reply, and its literals with the blocks would show the initiator a stranger's channel (P7).
- **Cost.** After a count, a lower neighbour learns that its value conflicts with a cell's whole list, which only a higher one did. Unary nogoods are then not evicted.
- **Offline members** send no nogoods, so such a change kept searching, and was not reported as `blocked`. A count now also ignores the channels that their fixed values exclude.
  The claim and the empty nogood name them, which blocks and never refutes. The reply has the claim in a new field, so an initiator of 0.5.0 cannot take it for an unconditional one.
  Without offline members, seven hard instances had the same verdicts and simulated times before and after.
- **Tests.** `tests/search/test_blocked_cliques.py` and `tests/core/test_offline_cliques.py`.
