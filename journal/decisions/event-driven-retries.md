# Events instead of timers in a change's path

Status: built. The simulated figures are from the simulator's WAN: 100 ms round trip, 20 ms jitter, 1% loss.

## The unresponsive mark

**Problem.** A peer that acknowledged nothing for 4 s counted as unreachable for 30 s, and nothing asked it meanwhile. Two healthy cases
set the mark. A peer that has left a closed attempt ignores its frames: with a 6 s gap in one agent's control connection, its next change was
`blocked` for 29.6 to 29.8 s, and 2 of 22 leader pauses had such a stall. A joining peer drops frames: in 2,000 joins, 353 of 388 marks came
within 1 s of that peer's commit, and the last 11 to 18 s waited for one or two changes.

| Option | Result |
| --- | --- |
| A backoff of 0.25 to 2 s instead of 2 to 60 s | 2,000 joins: 25.8 and 39.8 s, against 38.9 and 40.1. The mark, not the backoff, was the wait. |
| Restart the peer's timers when it joins | 20.9 and 24.5 s. At 6,000, 154 of 1,719 timeouts remained, and the closed attempt was not covered. Kept, for any first return. |
| Answer the frames of a closed attempt | Not built. It covers one cause, and each further one would need its own answer. |
| **Ping a marked peer, and end the mark at any message** | The 29.7 s became 0.3 s on real processes. The mark no longer expires, so a hung peer is not tried every 30 s either. |

The causes of false timeouts were therefore not removed one by one. Each now costs a round trip and a retry. The 154 timeouts at 6,000 joins were not traced again.

With pings, a blocker is often back before its attempt's closure arrives, and no event follows. Such a change retries after 0.2 s. So does one whose links an
epoch has changed, because a neighbour may have freed a channel: that took up to 60 s before. These early retries have a backoff of their own, because a
blocker can be unreachable from a third agent only, and a busy neighbour changes links all the time.

## A peer that dies or hangs in a young attempt

| Case | Before, by its timeout | Now, simulated |
| --- | --- | --- |
| The peer is reported offline, and another neighbour can move | Over 4 s | Under 0.5 s |
| It hangs unreported | Over 4 s | Under 2.5 s |

The wait for an offline peer was 4 s so that it could restart. For an attempt of 0.1 s, the retry is cheaper than that wait. A shorter timeout for silence was
rejected, because acknowledgements are delayed by 1 s and retransmissions begin at 2 s. A ping is answered at once, so it can have a short timeout. Only first
attempts use it, and only at an agent that is not busy itself, because timeouts under load cause more load.

## A slow disk

A reservation lasted at most 4 s, and a disk counts as failed after 5 s. With 4.5 s for each fsync and a neighbour that edited their link every 2 s, a change had
no verdict after 180 s. The limit is now 12.8 s, which covers the write in flight and the next vote's. That change commits after 37 s, which is the doubling from 0.4 s.
The cost: a change that writes the same link can wait 12.8 s, but only after the slow one has lost for about 30 s.

## Event loops and disks

A leader with 15 s renames failed 20 of 60 reads in 0.6.0. Its state file had already moved to a thread, and the same script now fails none, with a maximum of 0.41 s.
A search for the same kind found the agent's policy, revocations and certificates, the replica's monthly certificates, and all log records. They moved to threads.

- The first log thread did not block signals, so it could take SIGTERM before the thread that waits for it, and the process died with -15.
- A replica still waits for the write of a rotated authority. If all replicas continued and then crashed, the key that members already use would be lost.
- An agent still waits for the empty file that records its revocation, which its status reads. Reads of cached files also stay on the loop.

## The healthy tail

`generate medium --change-kind mixed` at 100 changes a second, simulated with 3,000 operators and 4,000 changes. As in the client, a read follows each save. Three seeds:

| Step | p99, s | Changes over 0.6 s |
| --- | --- | --- |
| Start | 0.71, 0.71, 0.82 | 78, 110, 116 |
| Queued saves and their waits share the next attempt's `Sync` | 0.61, 0.64, 0.70 | 49, 71, 89 |
| A new link's first frame has its values | 0.56, 0.58, 0.61 | 28, 34, 47 |
| Rejected: after the second row, overtake a running attempt after 0.2 s instead of 0.75 s | 0.66, 0.67, 0.81 | 73, 90, 147, with eight times the stale votes |
| Rejected: after 1.5 s | 0.61, 0.64, 0.72 | 49, 63, 99 |

The guess was retransmission timers, stale votes and reservations. No slow change in the traces waited for a timer, and 1% had a stale vote. The causes were:

1. **Head-of-line blocking.** A loss delays its connection by 0.3 s. The largest hub saves 12 times a second, and sent three messages for each save.
2. **A fifth trip.** A tenth of the changes share a cell with a new neighbour. The initiator waited for that neighbour's handshake before it had values, so the
   change took 0.32 s, and 0.62 s with one loss. A hub's later saves queue behind it. The search now starts early only if the new links show cells in force and declare nothing, because
   otherwise its first values would ignore constraints and disclose more.
3. **Followers, on real processes only.** The client's wait sent `after=0`, which made the leader push ten updates a second to every waiting agent. That load grows with the queue that it lengthens.

What remains is the largest hub, with three quarters of the changes over 0.6 s: its attempts commit one at a time, so a save waits for the attempt before it, and a loss in either delays both.
Votes that build on an uncommitted vote would halve that, and need a new commit rule. The simulated p50 is 0.14 s without any CPU time: two trips of 50 ms, each with the
largest jitter of its two or three messages, and the read that follows the save.

## A hub that saves 100 times a second

A mixed burst of 1,000 changes a second gives a tenth of them to the largest hub. **Its goal of 2 s does not hold.** Only that hub's changes were run, on three cores of a busy machine, once each:

| Version | Operators | Saves | Slowest change | Limit |
| --- | --- | --- | --- | --- |
| A forced removal first reads the links | 7,000 | 916 in 9 s | 55 s | The client saves in order, and managed 14 saves a second. The hub's CPU was 29% busy. |
| Without that read | 5,000 | 886 in 8 s | 73 s | The hub's CPU, and then one search with 20,000 votes, which saturated all three cores. |
| Incremental pending withdrawals | 5,000 | 886 in 8 s | 41 s, with a median of 11 s | One search with 11,700 votes. The hub's process used 23 s of CPU in 46 s. |

The read could refuse nothing, and at 10 saves a second it kept the client's queue about 70% busy, so it stays removed. Its gain at that rate was not measured by itself. Without it, two costs showed.

`list_pending_withdrawals` compared the saved document with the one in force two or three times in every save, which took 39% of the hub's main thread and grew with the backlog.
A peer's withdrawals depend only on the two own declarations and the peer's. They are now kept for each peer, and recomputed when a save or a write of that link changes one of the three.
The function takes 1.8% of the main thread (22 of 1,240 samples). The table has its CPU time for each save of a simulated hub with 2,000 links, from one run of each version:

| Saves not in force | Full comparison | Incremental |
| --- | --- | --- |
| 1 to 100 | 10.8 ms | 1.8 ms |
| 101 to 200 | 42 ms | 1.6 ms |
| 301 to 400 | 56 ms | 1.6 ms |

A new vote or a new document in force still costs one full comparison, and each call sorts the withdrawals that it returns. A frozen member still compares everything.
The random test did not notice a missing invalidation on a link's write, so that case has a scripted test.

The second cost remains. The stream tightens one operator's 50 cells over 200 times, so that the backlog's single attempt has to move many neighbours.
That search varies between runs, so the step from 73 s to 41 s cannot all be credited to this change.

The next cost that grows with the backlog is `_poll_result`, with 15% of the main thread. Each save wakes every client that waits for a verdict, and each of those builds a
`pending` result and discards it. Waking only the clients whose revision an epoch covers would remove it. That was not built then. [Changes at a busy hub](busy-hubs.md) continues from here.
