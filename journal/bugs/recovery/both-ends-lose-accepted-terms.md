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

**Removed terms.** That fix also bound terms that the declarer had removed, if the neighbour's file still accepted them under a reused name. Each `Sync` now lists the neighbours that accept some terms
although no constraint of the sender binds them. The leader keeps the list in memory, and returns to a lost state the links that no epoch has written since (`core/leader/unbound_links.py`). Their acceptances
count as no earlier terms. Nothing bound on such a link, so nothing can stop binding. The coordinator learns that one fact about the link, and no name or terms. Each write of such a link costs a `Sync`.

**Open.** The list says nothing about a link on which another of the declarer's constraints binds. It also ends if the link is written or the leader changes while the declarer is stopped.
In each pair, `a` declares `k`, `b`'s file accepts distance 3 under that name, and `a`'s file has distance 2. Both disks are then lost. No process can tell the two executions apart:

| Test | Distance 3 must bind | It must not | What remains is equal |
| --- | --- | --- | --- |
| `test_removed_terms_stay_unbound_without_a_current_report` | `a` declares 3, saves again unchanged, and edits it to 2. | `a` declares 3, removes `k`, and declares 2. | The files, the revision numbers and the neighbours. The fingerprint omits earlier terms, and the keys of the sealed log were on the disks. |
| `test_accepted_terms_outlast_both_disks_and_the_registry` | `a` declares 3 and edits it to 2. The registry is lost too. | The registry is lost before either saves its first document, so `a` never declared 3. | The files, two empty stores and an empty registry. |

The terms bind in the first pair, as in 0.5.0, and do not in the second. In both, `a` is `incomplete`, and `b` has the request for distance 2. In the first, `a`'s `status` lists the terms, and
removing the constraint ends them. [An acceptance that is in no file](acceptance-lost-with-both-disks.md) cannot return either.

**Rejected.** A sealed list in the registry or a MAC needs a key, and with both disks gone only the files are left. Terms are easy to guess, so a key from the files would let the
coordinator test them. A key in the export breaks clients of 0.5.0, and a spreadsheet has none. Leaving the terms unbound and listing the link as `unverified` would let the cells take one channel.
A flag or a count for a link with a binding constraint cannot say which name it is about, if a file is older or newer than the state in force. A digest of the name could, but the coordinator could guess names.
A stored list would outlast a change of leader, but a silent rollback could return one from before the terms bound, and they would then stop binding.

**The checker** demanded that the declarer lists every term that had bound. In seed 9600001668 those bound by standing consent, no file had them, and the new terms bound in their place.
After the neighbour's disk is lost too, it now demands the terms that the neighbour accepts, from the first epoch in which the declarer has verified the link.

**Tests.** `tests/core/test_repeated_disk_losses.py::test_accepted_terms_bind_after_the_declarer_loses_its_disk`, `test_lost_links.py` and `test_terms_model.py`. `scripts/reproductions/history/removed-terms-bind-after-both-disks.py` shows the removed terms on real processes.
