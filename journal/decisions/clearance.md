# Clearance: no start into a conflict

Status: built. [The manual](../../docs/protocol.md#clearance) describes the result.

## Problem

A model-run trial of 0.6.0 put two transmitters on one channel with a slow radio (12 s of overlap), a failed radio and a night window, while both operators read
`solved`. A new cell was told its neighbour's channel before the constraint had consent. An epoch describes the database, and nothing described the air.

## The starting model

A randomized model of eight rules, with three operators and five channels, found no violation in 20,000 runs (109,488 starts, 5,770 cells turned off).
It found each of 21 weakened rules. Five of those were its own first drafts:

| Draft | Violation | Runs until found |
| --- | --- | --- |
| Claims count only up to the epoch that assigned the target | A start into a conflict | 1,695 |
| A newly shared cell claims only its target | The same | 4 |
| Skipped targets stay claimed until a confirmation | Off without a cycle | 2 |
| A probe that returns turns the cell off, without the other answers | Off behind a cell that was never ready | 43 |
| Only a violated rule groups cells | The same | 13,471 |

## When reports travel

The model sends every cell's report to every neighbour after every epoch. A first solve of 20,000 operators would pay that on each of up to 150,000 links,
beside the 240,000 to 300,000 messages of the solve itself.

| Option | Cost | Verdict |
| --- | --- | --- |
| Push after each epoch | Two messages for each link, whoever listens | Rejected. |
| Ask all neighbours before each start, and store nothing | A round trip for each start | Rejected: with 1% of the members offline, a hub's cell would nearly always wait for one (P8). |
| Put the claims into the link's declaration | No message | Not built. Each vote that shares a cell, and the shared record, would depend on the air. |
| Ask once there is a client, store the bound, and push each release | Nothing without clients. With them, four messages for each new link | Built. |

The bound needs no fsync. It shares the transaction of the link that it describes, so a crash leaves an older and wider one. A cell that is on its target has no row.

`chanmesh run` on 20,000 operators (`medium`, seed 77) with 500 additions at 50 a second, under the reference WAN, three alternating runs on an idle 32-core virtual machine.
No operator has a client here, so this measures only what everybody pays.

| | Without clearance (c61d9eb8) | With it (643e7aa3) |
| --- | --- | --- |
| First solve, s | 9.7, 14.1, 11.0 | 12.7, 14.9, 10.5 |
| Change p50, s | 0.146, 0.152, 0.150 | 0.154, 0.155, 0.152 |
| Change p99, s | 1.07, 0.84, 0.93 | 1.10, 1.46, 0.97 |
| CPU, s | 613, 710, 636 | 699, 760, 666 |
| Memory, MiB | 6,708, 6,763, 6,728 | 6,946, 6,941, 6,929 |

The solve time is within the noise, which follows the host's CPU waits. Each pair of runs has 5 to 14% more CPU, 2 to 8 ms more at p50 and a higher p99.
Memory grows by 11 KiB for each agent. The objects of an agent without a client could be built on demand, which was not tried.

## Changes to the model

| The model | Built | Why |
| --- | --- | --- |
| A failed run is repeated until it succeeds. | Every run is cleared when it is taken, and delivered once. | A repetition hours later ignores the window and every constraint since. Runs in progress are also independent, so a slow radio delays no other. |
| Without a hook, every target is an instruction. | It is a claim, and no instruction. | Otherwise the usual onboarding, which applies a document and then starts a hook, hands the hook uncleared targets. |
| An operator without a hook refuses probes. | Its cell has the highest token, and goes off itself. | A swap with a person never ended. Now no working radio is off while it waits for one. |
| A cell with an unconfirmed run refuses probes. | The same high token. | With fresh clearances it is never retried while it waits, so the cycle would last. |
| Probes are not repeated. | The initiator repeats them for 8 s, and each cell passes a repetition on. | At 15% loss, a wave over six cells did not complete in 900 s. |
| A cell without consent only waits. | It goes off if it claims an earlier target. | Three of the first 200 seeds deadlocked behind such a claim. In the mode `whole`, it held back all cells of its operator. |
| Reports are ordered by a counter. | By epoch, then by a version that follows the clock. | A replaced store would start below its own last report. |
| Claims only shrink. | A person may state any channel, so such a report is acknowledged. | A lost report would otherwise leave a bound that is too narrow. |
| The registry is never lost. | A report counts only from the last cold start that may have lost epochs. | A cell can go from 2 to 3 and its target back to 2 in lost epochs. The link's digests are then equal, and the neighbour never learns of 3. |
| A store goes back only visibly. | A target that is replaced between a start and the first client stays claimed. | A snapshot from before an instruction has no foreign stamp. |

Forgetting every report at each cold start was simpler. But a single coordinator makes one at each restart, and every cell beside an offline member would then
wait, also after `confirm-registry`. So the leader sends the epoch from which it is certain.

Two faults were found later. In the mode `whole`, a failed instruction returned in the next run's `assignment`, and a hook that applies all of it started a cell
that had lost its consent (one of 1,000 seeds). And a cell that still waited could be cleared for a target that a band plan had withdrawn meanwhile.

## Speed of a retuning

The goal was 0.3 s from the epoch at the median, with instant radios under the reference WAN. The floor is one one-way delay, 0.06 s, for the neighbour, and two for the initiator.

| Pairs | Neighbour | Initiator | Swap |
| --- | --- | --- | --- |
| 20, at random times, idle machine | 0.16 to 0.18 s | 0.23 to 0.25 s | 0.52 to 0.54 s |
| 2, on three cores of a busy machine | 0.09 s | 0.17 s | 0.45 to 0.50 s |
| 20, all at once, on those cores | 0.25 s | 0.38 s | 0.76 to 0.78 s |

The 0.07 s between the first two rows is not explained. A swap misses 0.3 s: it takes four one-way delays for the probes, and one for each report.
A cell whose only blocker is the initiator could answer at once, and save two. That was not built, because it would rest on a report that may be stale.

A renamed cell's `current` is old too. Matching it against every cell that was ever removed turned off a working cell without consent, only because an earlier
one had the same `current` (seed 1256). So only a removal in the same epoch counts. Two further seeds found a stop that outlived the claim which caused it (1505),
and a cell that read `on_air` after a failed stop and the end of its hook (1137, with faults).

## Probes at a hub

At first, each cell had its own token and wave. A review let a hub swap with N leaves. In the mode `whole`, every cell of the group probed all edges of the group
and forwarded the others' waves: 54,000 probes at N = 20, and no end within 60 s at N = 40. With one hub cell, the leaves went off one after another, and
N = 300 did not end within 400 s. The random seeds have too few neighbours to show either.

Now a group has one wave, and the logarithm of its edge count is above the token's random bits. N = 300 ends within 0.5 simulated seconds in both cases,
and a single hub cell goes off once. A node with more than four edges does not forward a token below one that was just refused, and spaces its own waves.
The answer no longer says whether there is a cycle, because the initiator sees the returning probes itself.

## Checks

With this design, 2,000 radio seeds had 24,556 starts and 2,864 stops, 1,499 loss scripts had 15,059 starts, and 500 seeds with losses or other faults had 5,787.
None started into a conflict. One stop was reported falsely, because the checker did not know that a constraint which is only saved also needs consent.
Seventeen scripts each catch the removal of one rule.

## One mode for hooks

The default mode moved all of an operator's cells in one run, so that an event's `assignment` was a whole epoch. One failed radio in a swap, or two disjoint windows, then stopped every other cell.

| What `assignment` has while a cell waits | Outcome |
| --- | --- |
| The waiting cell's old channel | It mixes epochs, which P2 forbids. |
| No such field | A shell hook that iterates over it succeeds without retuning, and so confirms a channel that the radio lacks. |
| Only the cells that are on their targets | Chosen. No hook starts into a conflict. One that rewrites all radios must read the new field `transmit`. |

Commands still run one at a time by default. With overlapping commands, a slow one that applies its whole event would put another cell back on a channel that was
released meanwhile. The cost is that a slow radio delays its own operator's next run, by at most the timeout of 60 s. A fixed timeout would kill a slower hook for ever,
so it doubles for the cells that reach it, and the longer one holds only while no other cell is due.

At an upgrade, no store knows whether its radios lag. Claiming every earlier channel would ask each operator to confirm every cell that ever moved. The agent claims those
of the last 24 hours, which covers a daily window, and `watch` states the channels of its state file.

A search still weighs windows only within one operator. No search compares costs between operators, and a message that did would show a neighbour the window.
