# A neighbour whose first cell came in a joint vote had no recovery key

**Found by** a model, as two regressions against 0.5.0. An `accept` retuned the declarer, and the acceptor later lost its disk.
Its exact export was stopped once as a possibly outdated copy, and one offline neighbour blocked its recovery.

**Cause.** Since fingerprint-key-given-to-strangers.md, a link that gives no cell has no key. The first cell brought it only in a full handshake or a sealed
update, and a joint vote on a verified link has neither. Without the key no guess matched the fingerprint, which `OutdatedCopies` took for a mismatch.

**Same kind.** A link of store format 1 has no key until its owner changes it. A restored neighbour kept its backup's key if equal digests verified the link.

**Fix.** A joint vote seals the key for a neighbour that gets its first cell. The key is also sent directly, until it is confirmed: after such a commit, once after an
upgrade from 0.5.0 or earlier, and at the next reconnection or nightly run after digests have verified a link. Intact members recover a registry without peer messages.
It goes only to an operator that the state in force gives a cell.
The fingerprint refutes the copies only if one has a key, or the store has the lost state's secret.

**Cost.** 35 bytes in the log for such a vote. One request and reply for each such link, so for every link after an upgrade or a recovery of the registry.

**Limit.** A neighbour on 0.5.0 may hold a replaced key. An agent with a new disk then sees the same as beside an outdated copy: a key, and a fingerprint that
does not match. If no other neighbour has the present key, it stops the replacement once.

**Open.** Without the present key no guess is confirmed either, so an offline neighbour blocks that recovery. 0.5.0 takes a key only from a handshake or a sealed update.
Ignoring the mismatch was rejected: a copy from 0.5.0 has no `gap_epoch`, so the fingerprint alone shows that it is outdated.
Trying it for those copies alone ended the stop but not the block. It was not kept, because it gives up that check.
`tests/core/test_recovery_limits.py` has both expected failures (`replaced_key_on_0_5_0`).

**Test.** `tests/core/test_recovery_key_delivery.py`, and `exact-export-stops-after-retuning-accept.py` and `recovery-blocked-without-recovery-key.py` in `scripts/reproductions/history/`.
