# A second copy of the store

Status: built.

## Problem

The shared record returns what neighbours see. Channel lists, rules and private cells have one copy, and so does any save that no leader has heard
of. No protocol can return them, and a backup is only as recent as its last run.

## What is copied

| Option | Why not, or why |
| --- | --- |
| A whole backup for each save | A save would cost a copy of the history and of the logs of searches, which can have gigabytes. |
| Every commit, to both disks | Each vote would wait for the second disk, and its failure would block the neighbours. |
| Only the document | A restore could not show the stamp of the last revision, so it would always freeze. The history and the withdrawals would be lost. |
| **The rows changed since the last copy, without those of searches** | The mirror is a consistent snapshot of the store. After 41 revisions it has over 100 rows, and a save copies fewer than 25. |

The store's commit records its keys under a lock. The mirror takes that set and opens a read transaction under the same lock, so the
snapshot has exactly those commits. Passing the values instead needed no second connection, but a whole copy and the next delta could then overlap
in the wrong order.

## Which disk is first

| Order | Consequence |
| --- | --- |
| The mirror, then the store | A failed mirror refuses the save exactly. But the core has already applied the save, so each refusal restarts it and drops its attempts. A mirror that is ahead could be a crash, a refused write or a rolled-back store, and nothing tells them apart. |
| **The store, then the mirror, with a write to the mirror before the save** | A mirror that is ahead proves that the store went back, so the agent restores it by itself at its start. The runner needs no hook. A failure between the two writes leaves a revision that is saved and not acknowledged, as a failed fsync does. |

The first order was designed in detail before that ambiguity showed. The check before the save could roll its transaction back and save half
of the fsyncs, but it would then miss a disk that hangs or fails only in fsync.

## The file

It is an SQLite table. Names and values are sealed with AES-SIV under a key derived from the recovery key, because row names contain
neighbours and cells. The cipher is deterministic, so a sealed name finds its row. An append-only log needs one fsync, but also its own compaction
and repair of torn writes. A write-ahead log needs an open connection for each operator, does not notice an unmounted disk, and leaves
the last commit outside the file that a person would copy.

An old or empty store must never overwrite the only copy of a revision. The file's name has an identifier of the key, a mirror that is ahead is never
written, and one of another history is renamed.

## Cost

`python -m benchmarks.saves`, and three runs of an earlier form of it: the median acknowledgement of one added constraint. Both copies were on one virtual disk, on a shared 32-core
machine at a load average of 50 to 80.

| Neighbours | Without a mirror | With a mirror |
| --- | --- | --- |
| 5 | 7, 9, 9, 11 ms | 41, 47, 58, 72 ms |
| 10,000 | 16, 23, 26, 17 ms | 72, 69, 95, 77 ms |

The added time does not depend much on the size of the document: it is the fsyncs of two journalled transactions. The search starts after the first of them, and does not wait for the second.
