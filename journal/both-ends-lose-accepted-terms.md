# Accepted terms stop binding when both ends lose their state

**Found by** the simulator: loss seed 9120000958 and fault seed 9220000677 at 8f42f34 (P11, "forgets the terms"). Chaos run 9500000017 showed it on real processes, as a violation of P1. It is new in 0.6.0.

**Symptom.** A declarer edits an accepted constraint, and the neighbour has not accepted the new terms. The declarer loses its disk while the neighbour's
state is lost too. The accepted terms then bind no longer, and both cells can take one channel.

**Cause.** Earlier terms bind only if the declarer's store lists them, and a replacement regains that list from the neighbour's copy. In both seeds the
copy is empty. In 9220000677 both disks were erased. In 9120000958 the neighbour had restored an older backup, and `on_report_answered` discards the peer ends of a lost state.

**Fix.** An agent that has lost the document in force stores which neighbours have returned no copy. The first terms that such a neighbour accepts under one of the
replacement's names count as earlier terms, before any vote on the link. Once the link is verified, no more are taken. If the acceptance itself is in no file,
the declarer's unbound constraint stops an unconfirmed replacement once, and `status` names it.

**Cost.** That stop also happens for a request that was never accepted. The neighbour's recovery waits until the operator applies a document again.

**Open.** No process can tell these pairs of executions apart, because both disks are gone and the files are equal:

- The accepted constraint was edited, or it was removed and its name used again. The terms must bind in the first, so they bind in the second too, as in 0.5.0. So do terms
  that were never declared. The declarer's `status` lists them, and removing the constraint ends them (`test_removed_terms_stay_unbound_after_both_disks_are_lost`).
- The constraint was accepted after the file was written, or never. The acceptance cannot return (`test_acceptance_returns_after_both_neighbours_lose_their_disks`).
- The registry is empty too, or both operators are newcomers. Undeclared terms must not bind in the second, so the earlier terms do not bind in the first.

**Rejected.** A sealed list in the registry or a MAC needs a key, and with both disks gone only the files are left. Terms are easy to guess, so a key from the files would let the
coordinator test them. A key in the export breaks clients of 0.5.0, and a spreadsheet has none. Leaving the terms unbound and listing the link as `unverified` would let the cells take one channel.
Not tried: a flag in the registry for each link with an acceptance that does not bind. It would tell the first pair apart where both files are the latest.

**The checker** demanded that the declarer lists every term that had bound. In seed 9600001668 those bound by standing consent, no file had them, and the new terms bound in their place.
After the neighbour's disk is lost too, it now demands the terms that the neighbour accepts, from the first epoch in which the declarer has verified the link.

**Tests.** `tests/core/test_repeated_disk_losses.py::test_accepted_terms_bind_after_the_declarer_loses_its_disk`, `test_lost_links.py` and `test_terms_model.py`.
