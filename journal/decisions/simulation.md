# Deterministic simulation

## Problem

The core and the search are sans-I/O state machines with many races: votes against decisions, mail against joins, old disks
against open attempts. Real processes reach few of those and cannot replay them. The search experiments also needed round-trip
counts at 20,000 operators without 20,000 processes.

## Design

| Question | Choice | Alternatives, and why not |
| --- | --- | --- |
| Time | A calendar queue with 1 ms ticks. Everything that arrives in a tick is one batch. | A heap of float times steps a hub once per message. Not built. |
| Parallelism | One process per run, many runs at once. | Conservative parallel simulation has 50 ms of lookahead here, but would add no throughput to a set of experiments. Not built. |
| Network | Two models: ordered flows where a loss costs a retransmission (for timing), and silent loss, duplication and reordering (for seeds). | TCP alone never exercises the core's own link layer, which bounded queues and reconnections do rely on. |
| Ground truth | The recorder decodes the registry's rows for each epoch's verdict and covered revisions. Agents' answers are checked against that. | Client answers alone leave holes wherever a disk was lost, which is where the bugs were. |
| Instances | Add random constraints up to the first that makes the instance unsatisfiable, and keep or drop that one. | A fixed density would need calibration for each mix of rule types. This gives 43% to 46% unsatisfiable with none. |
| Faults | Each seed enables a random subset, timed just around its changes. | |
| Thresholds | Half of the seeds lower them. | With the defaults, no seed of the first 18,000 evicted a nogood, and none could exceed the list of 64 changed operators, as every large cold solve does. |
| Garbage collection | Off during a scenario, with a collection and a freeze every 2 million objects. | With raised thresholds only, one pause of about 8 s was charged to an agent that had received 27 messages, and it was reported as the busiest. |

The simulator's own code took about 20% of the samples in a profile of the tight workload at 2,000 operators, so it was not optimized
further.

## Bugs found

The first 200 seeds passed on the first run. No seed ever produced an invalid assignment, a false refutation or a lost
acknowledged change. Three bugs gave a wrong answer or leaked (3, 10, 14), one crashed an agent, and the rest hung or delayed.
Seed numbers belong to the commit at which they failed. The core's bugs are scripts in `tests/core` and `tests/recovery`, each
checked to fail on the code before its fix.

| | Found by | Bug | Fix |
| --- | --- | --- | --- |
| 1 | 4 of 3,000 plain seeds | An agent resent a vote that the leader rejected. Each copy counted as activity, so the stall timeout never fired. | Only a new, valid vote or a progress report is activity. |
| 2 | the same | That vote bypassed a member that had been removed: the offline set is frozen per attempt. | Request a retry when a frozen neighbour changes between offline and absent. |
| 3 | 1 of 4,000 fault seeds | A neighbour unshared a cell and shared it again while the agent was offline. The second mail replaced the first, the binding looked unchanged, and the agent reported `solved` for epochs in which its constraints were unbound. | Mail names the epoch of the mail that it replaced. If that was unread, the epochs between are unavailable. |
| 4 | 63 of 4,000, with 6 | Two neighbours that both lost their disks each counted as offline for the other, and were retried one at a time. | A request that waits for rejoining operators runs with them. |
| 5 | 3 of 4,000 | The audit crashed an agent whose old disk had the derivation log but not the refuted revision. | The audit fails at that operator. |
| 6 | 27 of 8,000 | An old disk that still had the covered revision stayed `pending` under an unsatisfiable epoch, because no further epoch follows until a document changes. | A rejoining agent records that verdict, which needs no links. |
| 7 | 1 of 30,000 | The fix for 6 missed a backup that was taken while rejoining. | Test the history for the epoch, not the covered revision. |
| 8 | a stall without faults | A new agent forgot its request on its first update. With a frame in the same step, it joined at revision 0 and the attempt stalled for 3 s. | Keep the request. |
| 9 | 1 of 18,000 | Admission makes a rejoining operator online. A neighbour that got the attempt before that presence reported itself blocked, the leader parked the attempt, and the operator was offline again. | Ignore that report. The stall timeout reopens the attempt without a gap. |
| 10 | 3 of 5,000 with revocation | A member that was revoked before its first solved epoch, and enrolled again, answered for the epochs of its absence. | Its own reset makes the history unknown. |
| 11 | 1 of 5,000 with revocation | A rejoining operator's admission made its neighbours request an epoch to greet it. Those requests ended its time slice, and their empty epochs reset the timeouts' backoff. | A request without a change ends no slice, and an empty epoch resets nothing. |
| 12 | 1 of 8,000 | The fix for 4 was too narrow: deferral could separate the rejoining operators again, and blocked and deferred attempts then alternated and starved the fresh queue. | Rejoining operators always run together, and fresh requests follow a blocked retry. |
| 13 | 5 of 40 textbook seeds | Search: a dead end stayed valid after its culprit's value changed, and filled the quota of one nogood. | End it when a culprit value changes. |
| 14 | the privacy test | Search: under an `offset` or a table, a literal's set has a hole for every channel of the author's cell, even one that its own rules exclude. The neighbour could read a channel that was never proposed. | Make domains arc consistent on the rules first. At 2,000 operators, one run each: agent CPU 7.88 to 7.92 s (tight), 5.36 to 5.70 s (medium), 8.45 to 8.06 s (duplex); tight needs 1,666 nogoods instead of 1,766. |
| 15 | 1 of 8,000 | Search: the generation of a subscription list came from a stored counter, which repeats on an old disk. An answer for the previous list was applied to the new one. | Draw it at each start. |
| 16 | 1 of 10,000 | Search: an agent received a nogood and entered breakout before answering. It had no conflict, so it never told the author of the phase, and all agents idled until the stall timeout. | On entering breakout, notify the authors of violated nogoods. It has no scripted test. |
| 17 | 12 of 10,000 plain seeds | Breakout in a local minimum neither moves nor sends, so its agents reported no progress. The leader restarted the attempt up to 12 times, until its stall timeout outgrew the phase. | An inconsistent search with a running timer reports progress. |

Six of these are in rejoining after a lost disk. A rejoining operator is the only one whose presence depends on whether an
attempt has admitted it, which couples the scheduler to the directory. A design in which it is always online, and answers "not
in this attempt", would probably remove 4, 9, 11 and 12 together.

The fix for 14 is partial. A channel that only a wider rule or a combination of rules excludes can still show. Removing those
needs a SAT call for each channel.

## What hides bugs

Recovery does. The stall timeout retries a deadlocked search, and a retry usually succeeds. An agent that sent a vote before it
was durable finds its store behind, rejoins, and reaches a valid solution. Both went unnoticed until they had their own checks:
no stall without losses or faults, and no store behind without a replaced disk.

## Mistakes in the simulator and its checkers

- The first P3 check was one-sided. A solved epoch that omitted a refuted change passed, because the offline owner never reported
  values for it. A safeguard test showed this. Every verdict is now compared with CaDiCaL's.
- The check for a quiet registry ran twice on one snapshot and reported three false livelocks.
- Evidence of a lost registry was credited to a leader that crashed before using it. It now counts per leader.
- A nogood marked offline was checked against the offline operator's committed channels. That is wrong if the operator took part
  before it went offline, because the nogood's premises then name its tentative channels. Those nogoods are now skipped. They can
  block a change but cannot decide an epoch. A reader who did not write it reviewed this narrowing, and a second one (an
  attempt that ends on conflicting votes is not counted as a silent stall), and kept both: every verdict is still compared with
  a central solver's, and a deadlocked search still counts as a stall.
- An unsatisfiable epoch was recorded as not covering a member whose removal was pending, although the registry still covered it.
- Link keys were taken from the wire only, but an agent can seal a literal before its own nonce is sent.

## Random seeds against scripted races

Each safeguard was removed in turn, and fault seeds 1 to 500 were run until one failed. This was before the check for stores that are
behind.

| Removed | First failing seed |
| --- | --- |
| Digests | 1 |
| Random vote ids | 3 |
| Keeping refuted changes in every attempt | 3 |
| Rejecting a vote that bypasses a voter | 17 |
| Detecting an old registry | 25 |
| Rejecting a vote that skips a member | 40 |
| Detecting an old disk | 47 |
| Applying mail | 72 |
| Resending votes | 99 |
| Rejecting a vote that predates mail | 347 |
| Declarations in the link state | 412 |
| The guard before a vote; the sync before a vote; the term in a vote; waiting for an undecided vote; current links; confirmation before nogoods; the fence on reads | none |

Seven of 18 survive 500 seeds, so the quick subset in the tests cannot protect them. Each has a scripted race in
`tests/core/test_safeguards.py` instead, and all of those run in about a second. The guard cannot fail while the search is right.
Without the wait for an undecided vote, no race that was tried broke a promise, because the leader rejects the stale vote. Its
test asserts the behaviour itself.

## Final runs

Seeds from 200,001 on had not been run before. The code was still changing, so the fault seeds ran in ten batches, each on the
newest commit, from 68785ee to 22927fe.

| Run | Result | Checked |
| --- | --- | --- |
| `--seeds 200001..300000 --faults` | One failure, bug 16, in the first batch. That seed passes after the fix. | 673,377 solved and 160,281 unsatisfiable epochs, 2.66 million logged nogoods, 4.27 million reads |
| `--seeds 200001..210000` at e06fb32 | 12 failures. Bug 17 explains 11. In the other, an attempt that ended on conflicting votes was counted as stalled; it now has its own counter. | |
| The same at 847c76c | No failure. 4,415 instances started unsatisfiable. | 81,155 epochs, 277,724 logged nogoods |

The fault seeds predate the fix for bug 17. The counter change was first committed with a wrong attribute name, which crashed
the leader from 0fa74e6 until 847c76c.

Of the 100,000 fault seeds, this many reached each path:

| Path | Seeds | Path | Seeds |
| --- | --- | --- | --- |
| Unsynced write lost | 54,532 | Clique nogood | 14,842 |
| Bypass | 29,819 | Attempt resumed after a restart | 13,592 |
| Attempt blocked | 27,061 | Link resynchronized | 10,205 |
| Stale vote rejected | 23,236 | Nogood evicted | 4,915 |
| Mail applied | 22,970 | New lineage | 4,047 |
| Deposed leader fenced | 20,416 | Invalid vote rejected | 2,743 |
| Rejoin | 20,007 | Provisional refutation retried | 1,525 |
| Lost revision detected | 16,567 | Undetectable registry loss, so no P1 to P3 check of past epochs | 1,038 |
| Breakout | 16,164 | Agent ahead of the registry | 7 |

## 200,000 operators: not finished

`chanmesh generate medium --operators N --seed 7`, then `chanmesh simulate --step-ms 5` at c5a62d7, on a busy machine.

| Operators | Cold solve | Messages per agent | CPU per agent | Process |
| --- | --- | --- | --- | --- |
| 20,000 | 2.7 simulated seconds | 22.8 | 3.1 ms | 95 CPU seconds, 1.5 GiB |
| 200,000 | Undecided at 16.7 s on the simulated clock, which includes about 4.5 s of start-up | | | Stopped after 32 CPU minutes, 15.5 GiB |

A run at d9c9029, before breakout, was stopped undecided after 61 CPU minutes. Both had passed twenty times the cost of the
smaller run, so CPU per agent is probably not within 1.5 times. The cause was not found. The generator's largest hub has 20,422
neighbours at this size, against 3,179. With `--cpu-limit`, a stopped run would still have printed its counters.
