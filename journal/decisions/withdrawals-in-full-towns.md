# One joint attempt for a withdrawal, committed town by town

Status: replaced by the [shared search](shared-search.md). It was measured at up to 2,500 operators, and without unrelated changes beside it.

## Problem

When every operator withdraws three channels within 30 s, the changes in the towns last. The hubs have cells in every town, so their changes search all of them.
The case is `withdrawal-sectors --operators 600 --regions 2`, which has two full and six open towns. It ran on four shared cores under the reference WAN, with a
trace of the leader's attempts and the regions' waves. Times in the trace count from the first night, and the saves arrive from about 5 to 40 s.

| Finding with the [previous rules](joint-attempts.md) | Evidence |
| --- | --- |
| The towns had joint attempts of their own, beside one with the hubs that searched all of them again. | At 51 s, seven joint attempts were open for 43 changes. An overlap had to be a quarter of the larger area, which a town never is of a hub's. |
| Joint attempts were restarted repeatedly. | 16 were replaced or closed. The hubs' was last restarted at 63 s, long after the last save. |
| Each joint attempt gave its initiators turns. | Up to ten own attempts ran beside them, and nearly all yielded again. |
| A town's commit did not serve the hubs. | It leaves their cells on the withdrawn channels. Two joint attempts of towns committed at 99 and 126 s, and 30 changes were open at 170 s. |

Stale votes were no cause: no joint attempt had lost a race.

## Options

| Option | Why not, or why |
| --- | --- |
| A hub's revision comes into force as variants, one town at a time | A variant needs a refuted revision, and a hub does not know its towns. Each town would still be solved once for its own operators and once for each hub. |
| The lanes of a town's attempt avoid the channels that the hubs' saved revisions withdraw | Not built. A hub's cell on a withdrawn channel blocks nobody, so no region would invite it. It also serves only changes that shorten lists. |
| Merge all attempts that overlaps connect, by a third of the smaller area | Each town is searched once, with every saved revision, in a region of its own. But one unsolved town delays the changes of all, and the last of 240 initiators would get its turn after half an hour. |
| **The same, and each initiator commits from the joint attempt's candidate by a completion** | Chosen. [Batches](batched-joins.md) have that kind of attempt already. It searches nothing, and its votes are those of an ordinary change. |

Three further rules followed from the traces.

- A joint attempt runs for 8 s before another replaces it. Without that it was replaced every 2 s while saves arrived, and twelve were discarded.
- After a completion, it stays open for its last change. It used to end below four changes, which would discard the solved towns of the three hubs.
- Frames to a peer that has answered omit the initiators. With 240 of them, the id took 1.9 kB and 19 µs of decoding in every frame. A retransmission has them, so a restarted peer can join again.

## Results

One run each. The four cores were saturated. At full size, each town has 1.6 times as much CPU, but a hub has five times the towns.

| Case | Version | Result |
| --- | --- | --- |
| Withdrawal, seed 1 | Previous rules | 30 of 600 changes open at 170 s |
| | Connected merges only | One joint attempt from 44 s. It was stopped at 158 s, with 46 changes open at 152 s. |
| | With completions and the 8 s | All decided and verified. The slowest change took 142 s, and the median 0.8 s. |
| `withdrawal-disk`, seed 2: 600 operators, 4 towns | All rules | All decided and verified. The slowest change took 109 s. |
| `withdrawal-sectors`, seed 3: 2,500 operators, 4 towns | All rules | All decided and verified. The p99 was 3.7 s, and the slowest change took 104 s. |
| `additions-sectors`, seed 1: 6 additions to 2 towns | With completions, on two cores | The slowest took 30 s. No joint attempt opened, because a town has only three changes. |

In the decided withdrawal, the last joint attempt opened a few seconds after the last save. Its eight towns formed eight regions within 15 s. Six of the seven large ones had a solution after
60 to 80 s, at waves of 3 to 4 s. They then spent up to 40 s on restoring channels, and the last votes took 7 s.

## What remains

- A hub's own revision still commits in one epoch, once all its towns are solved. If the joint attempt is aborted or replaced, the hub keeps only the moves that
  the completions needed. A hub could commit the others by completions at its revision in force, wherever the candidate satisfies both revisions.
- A late change in the joint attempt's area replaces it once that change has half its age, which discards the searches of all unsolved towns.
- The turns of the initiators kept two to five own attempts open, and few of them committed. Their order is that of the whole joint attempt, so the other changes in a town with an undecidable one wait longer than before.
- A hub's attempt does not always reach all its towns early. In seed 3, one town kept a joint attempt of its own, and the hubs' attempt gained about 60 participants only after that had committed.
- Three changes in one town still search it three times at once.
- The expected failure in `tests/core/test_shared_cpu.py` remains.

## Checks

The simulator's instances rarely have a joint attempt that lasts 8 s. For the checks, merges and completions therefore started at once, and for 525 seeds every searching change delayed its vote by 2.5 s.
Those seeds had faults, and some had losses or held saves too. They committed over 140 completions from joint attempts. Two failed the check of nogoods on a nogood that assumes its author's
[pins](pinned-withdrawals.md). Both failed without these changes too. The cause was in the checker, which has been corrected.
