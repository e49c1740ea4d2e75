# Overloaded agents that were taken for stuck ones

## Problem

When a first solve saturated the CPU, live hubs passed the peer timeout and were detached. I sampled every process each 10 s, which showed three causes:

- A hub got one step of 24 KiB in each time slice. With 38,000 frames in its inbox, it had 4% of its process, while its co-hosted agents kept searching.
- A retransmission merged the unacknowledged frames into one, and the window counted that as one. So each timeout opened the window for 15 more frames.
- A hub's acknowledgements waited in its own inbox. Its process retransmitted up to three times as much as the others.

## Each change

20,000 operators on four 8-core machines, seed 1, the first 200 s, one run each. No run had a verdict by then. Other changes to the search landed between the runs.

| Variant | `very-tight`: dropped frames; peer timeouts; restarted searches | `country-disk`: the same |
| --- | --- | --- |
| Before | 14,075; 7; about 7,500 | 20,304; 20; about 8,400 |
| Long inboxes are received first, and a timeout closes the window (e2927f2) | 0; 0; 0 | 22,227; 2; 131 |
| Also, the inbox's delay sets the pace and extends the timers, and a slow acknowledgement postpones the next retransmission (0deb370) | Not run | Not run |
| Also, a hub may search in its urgent steps for a fifth of the time. Rejected. | 0; 5; about 1,900 | 0; 31; about 4,400 |

After the first change, the drops and both timeouts were on the machine of one hub, whose frames had grown to 4.5 KB. The second change addresses that hub. It was
measured only together with the third: nothing was dropped, and retransmissions in `country-disk` fell by over 90%. The timeouts returned, though. I attribute them to the
third change, under which inboxes in `very-tight` grew steadily to 8,800 frames, but no run separates the two.

The peer timeout could not tell a hub that is over 32 s behind from a stuck one. Two such rules were weighed and not built. If any frame counted as a sign of life,
a one-way loss would never end. If the leader detached only in a quiet network, the neighbours of a stuck member might never be quiet.

No agent raised an exception in these six runs. A seventh and eighth were invalid, because my sampling wrapper lacked the new argument of the step.

## A hub that is behind

The hub knows the delay of its inbox, and its control messages do not wait there. Above 4 s it says so in its progress reports, and for 25 s after each the leader ignores requests to detach it.
A one-way loss and a stuck process produce no backlog report, so they still end as before. A simulated test shows it for 60 s without an acknowledgement. It was not run at full size.

## Extra turns in the run queue

Beside a withdrawal, small agents that were nearly idle timed out after 4 to 8 s. A trace of every step showed a run queue of up to 1,300 entries in a process with about 150 busy agents.
A job that became urgent left its entry in the normal queue. An agent that is always busy never loses such an entry, so each control message gave it another turn in every round.

`python -m benchmarks.matrix withdrawal/withdrawal-disk.change --scale 0.1 --processes 2`, seed 1, one run each, on a shared machine:

| Variant | Cores | Longest wait in an inbox | Peer timeouts | Ordinary p99 | All decided |
| --- | --- | --- | --- | --- | --- |
| 0.4.0's merged attempts | 2 | | | | 18 changes open at 300 s |
| [Joint attempts](joint-attempts.md), without their first 30 s alone, and with 3 processes | 3 | | | 1.32 s | 249 s |
| With those 30 s, and an experimental search | 2 | | 14 | | 3 open at 300 s |
| With those 30 s | 3 | 9.5 s | 4 | 3.36 s | 23 open at 120 s |
| **Also one entry for each job** | 3 | 2.8 s | 0 | 1.92 s | 186 s |
| Also, every step of an agent without an attempt older than 1 s is urgent. Rejected. | 2, shared | 5.9 s or more | 8 or more, most at hubs | 5.49 s | 18 open at 90 s |

The last row had less CPU, so it does not prove harm, but the hubs' urgent steps did wait behind the others'. Cold solves at the same scale, alternating, seeds 1 to 3: `medium` took 4.1, 4.9 and 4.0 s
before the fix and 4.8, 4.2 and 3.8 s after it; `tight` 6.7, 6.1 and 5.1 s, then 7.1, 7.7 and 5.2 s.

## Cold solves: nothing gained

`cold/tight` on one 32-core machine, alternating: 13.1, 9.9 and 11.0 s before these changes, and 10.9, 10.9 and 11.4 s with all three. On four 8-core machines it took 9.9 s before,
13.1 s with the first, 14.3 and 15.5 s with two, and 12.4 and 18.6 s with three. Start-up on those machines rose from 25 s to as much as 44 s meanwhile, so they
neither show nor exclude a cost.

| Phase of `cold/medium`, 6.0 s in all | Seconds | Limit |
| --- | --- | --- |
| The leader's announcement | 0.7 | Its CPU |
| Search | 1.5 | The agents' CPU |
| Votes | 1 | A synced commit for each agent |
| The decision | 1 | The leader's CPU |
| Each agent stores the epoch before it reports it | 2 | About 3,000 synced commits a second on each machine |

In the simulator, `tight` with 2,000 operators sends as many frames as 0.2.0 (35,270 against 34,735), but its steps make 16.7 million calls against 9.9 million. The profile is flat. A fifth
is work in every step that no frame needs: the checks for reports, audits, copies and unused rows. Counting, which finds nothing there, is 4%.

`duplex` is a problem of the search. With 1,500 operators both versions take 3.0 simulated seconds. With 8,000, 0.2.0 takes 4.2 s and 167,000 frames, with 1,739 composed nogoods. Today's search
was undecided after 8 s and 257,000 frames, and agents of weight 512 or more caused 42% of the value updates. At full size it took 28.5 s before these changes, and over 40 s after the first.

None of these decided that case within 65 CPU seconds, which were 6.8 to 8.5 simulated seconds:

- A dead end's weight of 1 or 128, instead of 8.
- A peer's weight per cost of 1 or 128, instead of 8.
- One nogood for each dead end, instead of four.
- Ejection chains of 200 nodes, instead of 24.
- A higher cost for conflicts with peers that have sent nogoods.

A start window of 1 s, instead of 0.5 s, saved no frames in `tight` (627,000 against 607,000).
