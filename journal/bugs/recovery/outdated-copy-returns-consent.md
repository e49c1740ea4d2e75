# A neighbour's old disk returned a withdrawn acceptance, or dropped a later one

**Found by** a model, in the simulator. The script shows it on real processes of 0.5.0.

**Symptom.** One operator lost its disk, and its neighbour restored a backup. A file without `accepted` regained an acceptance that had been withdrawn, and both were `solved`.
In the other direction, an acceptance from after the backup was dropped, and the acceptor was `solved` on its neighbour's channel.

**Cause.** A copy counted as current once its sender had applied the epoch of the lost state. A sender that skips epochs keeps the end from before its gap.

**Fix.** A copy carries the last epoch before such a gap. If that precedes the lost state, and the registry's fingerprint does not confirm the copy, the replacement stops once and names the neighbour.
A forced file with the section `accepted` uses no copy, and is not stopped.

**Cost.** One field in `CopyReply`. A right copy stops the replacement too if another end cannot be guessed: 3 of 500 loss seeds with files without consent sections.

**Open.** A neighbour of 0.5.0 does not send the field, so only [the check of complete copies](altered-copy-forges-consent.md) covers it.

**Tests.** `tests/core/test_outdated_copies.py`, and `scripts/reproductions/history/outdated-copy-returns-consent.py`.
