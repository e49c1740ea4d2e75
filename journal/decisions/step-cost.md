# The cost of an agent's step

## Problem

On one 32-core machine every 20,000-operator solve was CPU-bound: 148 CPU seconds for medium and 240 for tight. The aim was
to cut the core's CPU, messages, votes and commits by a factor of 2 to 4. **That was missed.** Steps fell by 1.5 to 1.6
times, the commits of a hard search by 1.3 to 1.7 times, and the core's bytecodes by 1.3 times.

The profile is flat. A medium cold solve executed about 5,000 bytecodes a step at 24 ns each, half of them in `core/`, and no
function had over 5%. With real processes the core, without the search, is about 30% of the event loop's time.

Counts below come from the simulator under the reference WAN, with one seed, and are exact. CPU seconds come from a machine
with 20 other busy cores, where the same run varied by 30%. Bytecodes were counted with `sys.settrace` inside `Agent.step`,
on medium with 300 operators. Small-operators was stopped after 8 simulated seconds unless a row says otherwise.

## All changes together

"Before" is 3b1b71f with f0da0c4 reverted. "After" adds only the changes of the next section, so neither has the later changes
to the host or to breakout.

| | Tight, 20,000 | Small-operators, 2,000 | Medium, 2,000 |
| --- | --- | --- | --- |
| Steps | 700,907 to 436,121 | 520,832 to 318,240 | 31,977 to 21,838 |
| Frames | 589,515 to 497,610 | 558,333 to 513,982 | 23,773 to 23,661 |
| Bare acknowledgements among them | 89,539 to 9,015 | 49,516 to 6,312 | 34 to 0 |
| Messages to the leader | 92,727 to 43,884 | 16,035 to 11,162 | 2,110 to 2,026 |
| Synced commits | 78,926 to 61,346 | 41,936 to 24,284 | 2,292 to 2,153 |
| Agents' CPU seconds, with the search | 120 to 91 | 84 to 72 | 2.9 to 2.6 |

Real processes, 2,000 operators on three cores of the loaded machine, alternating (`python -m benchmarks.timeline SCENARIO
--processes 3`):

| | Event loop CPU s, before | After | Solve s, before | After |
| --- | --- | --- | --- | --- |
| tight | 9.6, 7.4, 7.8 | 6.6, 7.6, 8.2 | 5.6, 4.3, 5.1 | 4.9, 4.4, 5.7 |
| medium | 4.4, 4.5, 6.0 | 4.6, 5.6, 5.2 | 2.4, 2.9, 3.3 | 2.6, 3.4, 3.0 |

No gain shows there. These solves mostly end before the old timers fired, and a saturated process already batches frames. The
two trees were not compared with real processes at 20,000.

## Each change

| Change | Commit | Gain by itself |
| --- | --- | --- |
| Wake only for deadlines, and triple a cold solve's timers | f0da0c4 | Tight, 20,000: steps 722,284 to 545,243, bare acknowledgements 110,755 to 28,130, polls 20,157 to 162, vote messages 59,861 to 41,138. |
| Hold an acknowledgement until its nogoods are durable | 8662113, 2dcf4f0 | Synced commits: tight, 2,000: 5,059 to 3,841. Small-operators: 51,353 to 29,888. |
| Skip joining and requests when a step has only frames | af2e57f | 23.0M to 22.1M bytecodes, search included. |
| Structs for sessions, channels and outputs; one ballot entry a link | aa4e9e3 | 22.1M to 20.7M bytecodes. |
| Let frames wait for the search's own timer | cfe31f5 | Steps: medium -25%, tight -16% to -21%, small-operators at 600 operators -12%. Simulated solves were 0.06 to 0.3 s longer in all four pairs. |
| A nearly constant vote delay | 1f883ae | The last vote is 0.1 to 0.45 s earlier. See below. |
| Acknowledge every 12th frame in a window of 16, not every 4th in 8 | 60e4f2f | Small-operators, 15 s: bare acknowledgements 72,796 to 9,542, which was 8% of all frames. |

**Timers.** Every agent stepped once a second to visit its channels. A cold solve that outlasted 4 s then paid for an
acknowledgement on every link and for a poll by every agent, which also repeated its vote. The price of the longer timers: a
frame that is lost without any reconnection holds a cold solve up for 18 s instead of 6 s. I first took one such frame for the cause
of the medium run of 14.5 s. But it would have delayed every agent alike, and [host-cost.md](host-cost.md) finds a slow disk likelier.

**Held acknowledgements.** In small-operators, 53% of the syncs only stored a received nogood or a subscriber's name, and the
receiver's answer waited for each. The promise is only that an acknowledged nogood survives, so the acknowledgement now waits
instead. A derivation, and the promotion that comes with it, is still durable before any frame of its step leaves. The price: an
agent with fewer than 50 peers may restart from values older than those that it last sent.

**The window.** Acknowledgements also carry a hub's pace, so rarer ones would have delayed it. A hub now answers at once when it
starts or stops pacing. With 1,500 neighbours offering 40,000 messages a second for 10 s, one run each, staleness p99 was 0.54 s
before and 0.56 s after, and the hub sent 1,586 and 1,016 frames a second. Its API p99 for the latest epoch was 158 and 271 ms,
on three cores that it shared with its neighbours.

## The vote delay of a cold solve

Votes do not steer the search, so one recorded run gives every policy's result. Cells are votes per agent and the time of the
last vote in seconds. `n` is the agent's earlier votes, and `age` is the attempt's age at the last change of values.

| Delay in seconds | Medium, 20,000 | Tight, 20,000 | Duplex, 2,000 | Geographic, 2,000 |
| --- | --- | --- | --- | --- |
| 0.15 + 15% of the age, capped (before) | 1.07, 2.15 | 2.05, 5.59 | 1.16, 2.08 | 1.48, 19.11 |
| 0.1 | 1.21, 1.84 | 3.40, 4.85 | 1.52, 1.79 | 3.36, 18.10 |
| 0.35 | 1.03, 2.09 | 1.97, 5.10 | 1.08, 2.04 | 1.69, 18.35 |
| 0.15 + 0.05 n², capped | 1.13, 2.34 | 2.43, 5.35 | 1.26, 2.27 | 1.77, 19.11 |
| 0.3 + 1% of the age | 1.04, 2.06 | 2.07, 5.09 | 1.10, 2.01 | 1.68, 18.48 |
| **0.25 + 3% of the age** | 1.06, 2.04 | 2.15, 5.14 | 1.13, 1.98 | 1.65, 18.79 |

The guess was that a better delay would save most votes. It cannot: they were already near one or two an agent, and a neighbour's
late move needs a new vote whatever the delay. Backing off by `n` is worse on both counts, because the last voters are the ones
that were disturbed most. So the choice was made for latency, and it costs votes in a long search: small-operators sent 5,306
instead of 4,034. The 3% bounds that. A saturated host postpones votes by itself (3d3e46c).

## The critical paths

**Cold solve.** The leader's update, the search's start window (up to 0.5 s), the search's rounds, the vote delay, an fsync, the
vote, the registry's transaction and the last update. In simulated medium at 20,000 the last vote left at 2.15 s and the last agent
had the epoch at 3.18 s. Of 20,000 updates, about two are lost twice, which costs 0.9 s. Acknowledgements, retransmission timers and
polls are not on the path unless a message is lost silently.

**Addition.** An fsync, the request, the rest of the open attempt, the update, the frame, an fsync, the neighbour's vote and the
update. The only timer is 5 ms before a second vote, so there was nothing to remove. Of 147 attempts for 400 additions, 115 took
0.18 to 0.23 s, and most others 0.42 to 0.51 s: an attempt has about eight messages for each change, and one lost segment costs
300 ms.

## Fault seeds

| Seeds | Commit | Result |
| --- | --- | --- |
| 410001 to 413000 | 9a80355 | No failure. |
| 420001 to 423000 | 3e39ed9 | Three livelocks of rejoining operators in the leader's scheduler, fixed by 1d4ae31. One violation of P2, below. |
| 424001 to 424600 | before 1d4ae31 | One more such failure, which passes after it. |
| 425001 to 427500, 430001 to 434000 | 1d4ae31 with f43020e | No failure. |

In seed 421354 an agent restarted from an old backup while an attempt covered its revision 3. It requested revision 2, which the
last epoch still covered, so the leader kept the request, and the next refutation went back from 3 to 2. The released leader has
the same check. It now compares a request with the admitted revision (f43020e).

## Tried or weighed, and not kept

| Option | Result |
| --- | --- |
| At least 20 ms between an agent's steps (`chanmesh simulate --step-ms 20`) | 32% to 41% fewer steps and 6% to 7% fewer frames, but tight took 4.0 s instead of 2.7 s. A saturated host batches by itself, and an idle one gains nothing. |
| Huge pages through `malloc` | 4.6 CPU seconds with and without. A 300-operator run costs as much for each agent as a 2,000-operator one, so the cost is interpretation and not memory. |
| Cached digests | Not built. They were already computed once for each vote and changed link, and took 1% of the time. |
| Mail instead of a frame when an addition leaves the neighbour's values alone | Not built. It would cut an attempt from three hops to two and from eight messages a change to two. But the coordinator would store a sealed link for every change, and a bypassed neighbour that another change disturbs would abort the attempt. |
