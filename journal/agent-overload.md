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

The peer timeout still cannot tell a hub that is over 32 s behind from a stuck one. Two such rules were weighed and not built. If any frame counted as a sign of life,
a one-way loss would never end. If the leader detached only in a quiet network, the neighbours of a stuck member might never be quiet.

No agent raised an exception in these six runs. A seventh and eighth were invalid, because my sampling wrapper lacked the new argument of the step.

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
