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
Seed numbers belong to the commit at which they failed. The core's bugs are scripts in `tests/core/test_regressions.py`, each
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
  block a change but cannot decide an epoch. This is the one check that was narrowed.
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
