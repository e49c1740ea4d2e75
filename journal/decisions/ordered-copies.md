# Which copy replaces which

Status: built. It continues [the mirror's design](mirror.md).

## Problem

Testers showed six ways in which the mirror of 0.7.0 replaced a good copy or trusted a bad one. All had two causes. Nothing could tell whether a row was
the one that had been written, and copies were ordered only by their revision.

## Detecting damage

| Option | Why not, or why |
| --- | --- |
| Load the store and check its rows, as `backup` did | It misses any flip that still decodes, such as an unused channel in a list. It also refused an intact store in the observation mode. |
| Compare the store with the mirror | After a crash the store is up to 30 s ahead, so a damaged row looks like a later one. It does nothing for `backup`. |
| A checksum in each row | It misses a deleted or rolled-back row, and changes every row's format. |
| **One sum of the rows' CRCs, written with each commit** | It finds flipped, truncated, deleted and rolled-back rows. The open store keeps each row's CRC in memory, so a commit reads nothing. |

A sum is used, and not an exclusive or, in which the same flip in two rows of equal length would cancel. The rows of searches are left out, since they can
have gigabytes. Between two verifications the mirror takes the values of each commit from memory, so it never reads a failing first disk.

Without a mirror, a damaged store is frozen. Refusing to start was simpler, but the operator could then no longer print its private entries. The sum does
not say which row is damaged, so such a store deletes its past results. Keeping them, as at first, gave a changed result for an old epoch. The
timeline of verdicts stays, because the leader sends only its changes.

## Ordering copies

The checksum row counts the commits of a run, and the store keeps the last count of each earlier run. So "has everything that the other has" is exact.
Epochs and stamps alone do not order two copies, because a confirmation changes neither. Copies of 0.7.0 have no count, and are compared by revision, epoch and the counters of clearance.

| The two copies | Mirror | `backup` |
| --- | --- | --- |
| The store has all of the other's commits | It is written. | It is written. |
| The other has the store's last save, and further commits | The store is restored, and kept if it has commits of its own. | It is refused if it is later by revision or epoch. Otherwise it is kept under a number. |
| The store has a save that the other lacks | The file is set aside. | As above. |

If a rolled-back store has run for a while before the mirror's disk appears, the results of that time remain only in the kept store. Merging two histories was not attempted.

## One damaged row in the mirror

Skipping the row needs a rule for each table: a missing entry of the history would extend the one before it, and give wrong results. A second file would
double the fsyncs. The file therefore has a second table, written in the same transaction. A sweep flipped one bit in each of the mirror's first 112 bytes,
in 120 random others and near the start of each page, and then lost the store too. 34 flips left the mirror unreadable, all in SQLite's header or schema.
With the store intact, the agent rewrote the mirror in every case but the one of [a read-only header](../bugs/recovery/read-only-header-refuses-writes.md).

## The agent's own saves

Keeping the operator's stamp, as a repeated revision does, would give two documents one identifier. A restored store would then take its own unmarked
document for the one in force, and move observed cells. So such a save has a stamp of its own, followed by the operator's last. The first shows that a store
is old, and only the second freezes it. The leader can thus tell the agent's saves from the operator's, as it already could for a repeated revision.

In 241 seeds of `--losses --radios --observation` from 900000, five failed, and each of them fails on 0.7.0 too.

## Cost

Three alternating runs on a shared machine. The commit is of three rows, in a store of 30.

| | 0.7.0 | Now |
| --- | --- | --- |
| CPU of a commit | 266, 300, 306 µs | 329, 350, 312 µs |
| CPU of opening the store | 635, 596, 739 µs | 951, 884, 796 µs |
| `benchmarks.saves`, 10,000 neighbours, no mirror | 3.0, 3.5, 4.3 ms | 3.0, 3.5, 4.7 ms |
| The same with a mirror | 11.0, 12.9, 13.7 ms | 12.2, 11.9, 12.7 ms |

A commit is still one transaction. The mirror is twice as large, and is read whole every 30 s. A refresh without a change no longer writes. A confirmation gets 503
while the mirror fails, and a read waits up to 1 s for a working one. The store's version is 3, which 0.7.0 refuses, because its commits would break the checksum.

## What no copy can return

**Open invitations after a restore.** A token that is open in the backup may have been used or withdrawn since. If the registry that knew is lost, both
histories leave the same files, and keeping the token would admit a second key. Inviting again costs one command.

**Results of epochs that an agent missed across a cold start.** An epoch between a cold start and the answer to a member's report takes its `unverified`
list from that answer. Take two runs in which the member's disk misses two cold starts. In one, it was merely offline. In the other, a later disk reported
after the first, gave a result, and was rolled back together with the registry. The disks and the registry are equal at the end, and the result that was given
depends on the lost answer. Any reply but 404 contradicts it in some run. Listing every neighbour in those epochs from the start would remove the
dependence, but would make each restart with everybody online replay an `incomplete` result. An epoch whose log entry is lost has no copy at all.

The 404 of an `outdated` agent did not show as a fault of its own. With real processes of 0.6.0, an agent that was upgraded after the coordinator and after
three changes of its neighbour answered every decided epoch, with and without `confirm-registry`. The promise check's seed 8206, which once showed it, did not do so again.
That it was one of the cases above is an inference.

The 404 after a single cold start with a vote or a verdict in flight was not reproduced either, so it is neither fixed nor shown to be necessary. 192 simulated
runs varied the kind of change, the delay before the cold start and the member that was offline. Every intact agent answered every epoch.
