# Changes at a busy hub

Status: built. The goals of 0.6 s at 100 changes a second and 2 s in a burst do not hold. [A later entry](change-tail.md) has the limits, and corrects two findings here: the weights and the queue of saves.

## Problem

`generate medium --change-kind mixed` gives a tenth of all changes to the largest hub, which has 3,160 neighbours. So the slowest 1% of a
stream are that hub's. In a burst of 1,000 changes a second it gets 95 saves a second, and they took up to 41 s.

`python -m benchmarks.changes SCENARIO STREAM --trace DIRECTORY` records each save, vote and update on real processes. The simulated figures
are of the same 20,000 operators, without CPU time unless they say so. Each figure is one run.

## Causes, in the order in which they showed

| Cause | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| A later save ended the running attempt, if it removed a cell that the attempt would show. | The stream replaces an added cell after 0.3 s. Once one attempt took longer, each later one was ended by the next save, and nothing committed until the stream was over. | A connected attempt goes on, if only own constraints had shown the cell to a reachable peer. | The hub commits during the stream. |
| Each save woke every waiting read. | 29% of the hub's process | A waiter names its ticket and revision. | Under 2% |
| Each save compared all pending withdrawals for each open attempt. | 16% | The comparison is kept for each index, and updated for the changed peers. | Under 1% |
| Each read visited the hub's neighbours, and the leader listed them. | 4% | The missing links are a set. A wait for a verdict needs no list. | Gone |
| The idempotency keys were a list. | 3.5% | An index | Gone |
| A newer revision overtook after 0.75 s, and repeated the search. | Three attempts ran all the time, and most were dropped. | Each queued save adds 0.1 s, up to 3 s. | Simulated, with a fixed 3 s: 62 CPU seconds instead of 106, and 25,000 frames instead of 59,000. The p99 rose from 2.6 to 3.8 s. Real processes are short of CPU. |
| A neighbour that had only checked an attempt polled for its outcome. | Three steps, a sync and a frame for each of about 100 neighbours of a moved cell | The commit's update has the closure. | Simulated: 2,200 messages a second to the leader instead of 3,400 |
| Idle engines were discarded at once. | Building them took 6.5% of the hub. | The surplus lasts 5 s. | Not measured apart |
| The overdue cells were counted in each epoch. | 7% | Once a second, above 32 rows | Not measured apart |
| The client's wait sent a second `Sync`. | Three messages up and up to three down for a change. A loss of any delays those behind it by 0.3 s. | The save's `Sync` waits up to 10 ms for that request, and follows the vote. | Two messages up and one down. Not measured apart. |

A wait may share only a `Sync` that leaves after the wait began. Taking the verdict's own update as the read index would need a bound on the one-way delay.

## A share with a new neighbour

At 100 changes a second on real processes, 63 of the 77 changes over 0.6 s shared a cell with a new neighbour, or overlapped such a change of their operator. The simulator had
hidden that. It has no directory lookup for a frame, whereas both hosts look up the other, so the change takes up to eight trips. Separate machines also need a TLS connection.

| Option | Trips | Result |
| --- | --- | --- |
| The coordinator sends the sharer's entry to the neighbour at once. | 6 | Not built. One loss still exceeds 0.6 s. |
| The handshake passes through the coordinator. | 5 | Not built, for the same reason. It would also need sealing. |
| **The change commits alone, and a repair creates the link.** | 2 | Built. It costs one more epoch. |

A constraint binds only if both documents name each other. The leader has each member's list of neighbours, so it can check that the new neighbour does not name the voter. The resulting state is the one that already
follows when a named operator joins. If the neighbour names the voter, defers it, is offline or is uncertain, the leader aborts the attempt, and the retry asks as before.
What-ifs had assumed that naming a member creates the link at once, so the neighbour's log now has the name. `models/commit.pml` does not model this skip.

## What did not help

- **Knowing every neighbour's weight**, so that a moving hub avoids other hubs. An oracle saved about a tenth of the retunings (1,076 against 1,256; 983 and 1,031 against 1,079 and 1,104) and no time. An oracle of each cell's degree was no better.
- **A reservation after the first lost race** instead of the second: a simulated p99 of 4.0 s against 2.8 s.
- **Garbage collection** was a suspect for the tail. No pause of any process reached 0.1 s in two traced runs.
- **Cheaper commits.** One takes 0.3 to 0.9 ms of CPU, of which 0.2 ms remain without the fsync. A preallocated log and a larger cache changed nothing beyond the noise.
- **Sending only the changed proofs.** With 1,000 refuted neighbours, the hub and the leader list 156,000 reports and notices, for about a tenth of their 14 CPU seconds. A refutation costs the hub 8.9 ms then, against 6.0 ms with 200.
  Differences would need state that survives losses and failovers, and were not built.

## The limit

When a hub loses the channel of a cell with 100 neighbours, every other channel conflicts with 4 to 30 of them. Some of those are hubs, which move in turn. Such an attempt has 25 to 150 voters,
hundreds of necessary messages and therefore several losses, and takes 0.6 to 1.3 s. Revisions are cumulative, so the hub's later saves wait for it.

| Simulated stream | p50 | p99 | Over the goal |
| --- | --- | --- | --- |
| 5,856 changes at 100 a second | 0.137 s | 0.88 s | 111, of which 79 are the largest hub's |
| 14,928 at 1,000 a second | 0.144 s | 3.5 s | 1,006, of which 767 are the largest hub's |
| The same with each agent's CPU time on a core of its own, stopped 3 s after the stream | 0.149 s | 6.1 s | 2,514 |

In a burst that hub must move about twice a second, so each attempt has several such moves, 100 to 900 voters, and takes about 2 s. A save waits for one attempt and is in the next.
Lower figures need an epoch that covers a later save without an earlier one, or a transport that does not wait 0.3 s after a loss.

## Real processes

All runs have 20,000 operators on 32 cores. The host was quiet for the first column, and short of CPU for the second, so they compare only roughly.

| Measure | With the first five changes and the shared `Sync` | With all, and with the shared search |
| --- | --- | --- |
| 2,000 changes at 100 a second: p50; p99 | 0.15; 0.83 s, and 0.15; 1.24 s | 0.15; 1.88 s, verified |
| 15,000 at 1,000 a second: p99 | 23 and 26 s | **Unfinished 30 s after the stream**, in three runs. One gave four hubs their own processes. |
| The agents' CPU seconds in that burst | 558 and 702 | 858 to 952 |
| A hub at 50,000 messages a second: p99 of the staleness | 1.03 s | 1.12 s |

So no gain of the later changes is shown at full size, and the burst has become slower. In the one profile of the later runs, the largest hub is a member of the shared search, which
opens all its links. The contention monitor took the overlapping attempts of busy hubs for a full town. A new shared search now needs attempts of two initiators that have stalled, or
that are 16 s old. The table shows the first 8 s of the burst in the simulator, with 20,000 operators and seeds 1 and 2. The fix was not measured on real processes at full size.

| Contention monitor | Shared search | Frames | p99 |
| --- | --- | --- | --- |
| Before the fix | In both runs | 93,621 and 80,358 | 7.1 and 6.4 s |
| Off | None | 43,234 and 53,932 | 5.8 and 6.4 s |
| With the fix | None | 66,098 and 45,669 | 6.4 and 5.3 s |

**The saves themselves queue.** A client sends each save after the reply to the last, and each takes about six iterations of the event loop and a turn in the run queue. In the first burst, the hub's
busy process acknowledged 25 saves a second instead of 95, which explains most of the 23 s. Commit c8b04fa4, which is only in the history, runs such a save first and shortens the time slices.
At 1,500 operators on four busy cores, the p99 was 1.1, 1.2 and 6.3 s with it, and 2.0, 2.0 and 3.6 s without. A saturated process gained nothing, and its other agents lost. It was not merged.

**Evicting nogoods in portions** of 1,000 removes a step that was estimated at 0.2 s. Its gain was not shown either. The hub's core is saturated, and its profile is flat.

**A hub's restart** with 3,000 neighbours takes 0.7 s until it is ready, and 6.8 s until it has voted on all links. At 1,000 neighbours, the TLS handshakes were half of the CPU time after the imports.

## A pinned seed failed with the rule for stalled attempts

At f0a42316, `chanmesh simulate --seeds 2008000170` left a held save that fits without its epoch. It passed on the parent commit, and passes again since the
probes for lost frames and the fixes of variants (94a32416, 50f7d91f), which also change its timing. With a threshold of 8 s instead of 16 s, the run livelocked.

A trace showed a delay and no permanent stall. The seed loses 15% of its messages, each variant's search takes 70 to 135 s, and they run in sequence. The last ended at 700 s,
and at 813 s with the 8 s threshold, against the simulator's limit of 600 s. That limit was not raised. With other network seeds, the final code settled after 306 to 448 s in four runs, and a fifth was stopped.
