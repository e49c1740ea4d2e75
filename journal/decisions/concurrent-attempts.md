# Concurrent attempts

## The problem

Release 0.2.0 had one open attempt, and "unsatisfiable" was a state of the whole cooperative. With 1,000 operators and ten additions a second,
unrelated additions had a p99 of 62 s beside a private contradiction, 64 s beside a hub with a full disk, 41 s beside a hub that ran 1 s in 6, and 22 s beside
an undecidable change. Slices, deferral, bisection and generations only rationed the one attempt. Their last commit is a9e4e19.

## Options

| Option | One-way delays for an addition | Why not, or why |
| --- | --- | --- |
| Concurrent search, serial commit | 5, plus the wait for the open attempt | Not built. Its healthy path is 0.2.0's, whose median is 0.53 s, against a target of 0.25 s. |
| Optimistic attempts with one version for each operator, link owners, and a bypass after a timeout | 3 | Not built. Every change beside a stuck neighbour pays the timeout, and a hub's own change is stale after any bypass of that hub. |
| Optimistic attempts with one version for each link, and a bypass whenever the change fits | 2 | Chosen. |

The first two were rejected by counting hops, and were not compared in the simulator.

The observation behind the third: a bypass is safe whether or not the neighbour is offline, so there is no reason to wait for evidence that it is.
A change that fits then needs no frame, no fsync and no vote at any neighbour, and the degraded path is the same code as the healthy one.
It makes one version for each operator untenable, since a hub is bypassed many times in each round trip. A vote therefore names the neighbours
whose links it changes. The coordinator already knew the neighbour graph, and could pair opposite digests. The versions live only in the leader's memory: a new
leader takes the head of each member's log as the version of all its links.

The costs: sealed link updates now pass through the registry for every change, and an offline member's log is not compacted.

First measurement, simulated, 2,000 operators at 100 additions a second: p50 0.136 s, p99 0.53 s. On real processes: 0.142 and 0.56 s. The 2,000 additions
caused 88 peer frames in the simulation. `docs/performance.md` has the current figures.

## Smaller decisions

**The commit set is a closure.** A vote offers each link both ways, alone and jointly, and the leader follows only the links that need their other end. A neighbour that
moved during the search but is not needed in the end rolls back, which saves retunings without any restoration in the search.

**A pool of engines instead of an overlay inside the search.** The search kept its interface of one attempt at a time. An agent that only checks its
neighbours' values needs no engine, so a hub holds few. The price is one copy of the hub's links for each concurrent search.

**Audit instead of current links.** In 0.2.0 a nogood could use a link only after a handshake had confirmed it, through callbacks from the search into the protocol. With links changing
under every long search, that would stall it. Now any empty nogood is audited, and the audit is the only argument for P3. This also let
frames leave before the search's rows are durable.

**The audit reports to the leader.** The old audit answered for a nogood only after all its premises, so it took two one-way delays for each step of the longest chain.
Dijkstra-Scholten termination would cut that to the shortest paths, but a participant that crashes while engaged loses work that it has already acknowledged, and
every repair that we sketched had another hole. Cancelling tokens make each report a true statement by itself.

**Roles instead of voiding messages.** A participant states in every `Sync` which of its revisions contain its part of each proof. Nothing has to be delivered exactly once, and a vote needs no list
of voided proofs, because it commits only after the `Sync` of its revision.

**Grow an attempt only on a cycle.** Adding every lifter at once would refute a bystander together with the lifter's own typo. An owner waits for its lifters, and
a joint attempt opens only when they wait for each other.

**Epoch numbers jump with each leader.** Jumping only when some member is missing would keep numbers small in small cooperatives, but a member that joined
after the old disk was copied is not known to be missing.

## Wrong guesses, and what the seeds found

| Guess | What happened | Fix |
| --- | --- | --- |
| A rejoining agent may keep a link to an offline neighbour if it pins its channels, and both report `incomplete`. | Fault seeds 962 and 1834: the replacement document had a new constraint on that link, so a revision in force was violated. | The fingerprint of the declarations. |
| A committed vote is always invalidated by its own effects. | Seed 1713: a vote that changed nothing was resent to a new leader and committed twice, and the second entry looked like an old disk. | The log's entry closes the attempt. |
| Truncation reveals every old disk. | Seed 184: removing a member deletes its log, so its old disk answered for epochs that it had missed. | A removal counts as a gap. |
| The owner's exclusions are right whenever its proof is. | Seed 3132: an older revision committed in between, and a neighbour's `excluded` was empty. | The leader compares the state epoch. |
| The reservation rule also serves a cold solve. | With 12 operators and a change stream it never had all votes at once. | It reserves everything once every member has voted. Reserving from its start, which we tried first, held all changes for 8 s while a stuck member kept it from committing. |
| A starved attempt is balanced but stale. | A link that is rewritten faster than a round trip is never balanced: 194 revotes and no reservation. | Conflicts count once every needed agent has voted and none reports a conflict. |
| Publishing "joining" before the first solve is harmless. | The change to "online" made every agent retransmit: 43,339 frames against 23,661 at 2,000 operators. | Participants are published as online. |
| The registry's log is a safe second copy of an applied epoch. | On real processes, a lost registry and then a crash brought back channels that the operator had left. | An own commit is synced before it is reported. |
| A member without a revision in force is absent. | After a lost registry it is still on the air, and a neighbour that had lost its disk took its channel. | That neighbour waits while the member is connected. |
| A global attempt's long timers cost nothing. | With 15% silent loss, each lost nogood cost 16 to 30 s, and about eight seeds in 60,000 missed 600 s. | The timers shorten after 15 and 30 s. |
| A fixed peer's presence cannot matter. | A vote that skipped a neighbour hung until the stall timeout when that neighbour joined. | The attempt is retried at once. |
| Only global attempts run while members are held. | Seed 509641: an attempt from a lost history committed under the hold, and the first solve never could. | The leader refuses it. |

Not fixed: a member that lost its disk, and whose only document is refuted, blocks the changes that need it, and so other members that lost theirs. Treating it as absent
would end the wait, but its radios are still on the channels in force, and we chose to protect those. It happens in about 6% of the fault runs that combine disk losses with standing contradictions.
