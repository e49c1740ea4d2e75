# A first night on machines that are too slow

Status: built. The first night of 100,000 operators still misses both targets, now because of its hubs. This entry continues [national-scale](national-scale.md), whose four nights from nothing had no verdict.

## The problem

The rule is that a slow machine costs time, and never starts a costlier search. To test it, `medium` with 30,000 operators (seed 2, from nothing, the reference WAN) ran on seven
cores of a busy machine, in ten agent processes. That is about the load of 100,000 operators on 23 cores. Each run showed one failure, which hid the next. All rows are single runs.

| Run | What happened | Cause | Change |
| --- | --- | --- | --- |
| 1, a shared disk | The batch shrank from 28,728 members to none within 22 s. After 122 s, 2,610 had joined as ordinary changes, and 18,240 attempts were open. | Writes waited over 5 s in their process's queue, probably those of the long polls that had timed out together. Their agents reported themselves unavailable, left the batch, and could enter no other. | A write is stuck only if it runs for 5 s, or if the queue does not advance. An unavailable joiner stays in its batch. The members of a checkpoint that times out form another batch. |
| 2, a memory disk | One process of 3,000 agents lost its coordinator. Its members were detached and attached over 40 s, and the largest hub restarted about ten times. The checkpoint committed after 124 s, and 22 changes were open at 142 s. | Each detachment restarts the neighbours' searches. | A search with votes detaches nobody unless it is crowded, because its checkpoint leaves offline members out anyway. |
| 3 | A process lost its coordinator again. | Each process ran a full garbage collection of 2.4 to 7.2 s in the first exchange, which freed under 200 objects. | Growth that the number of agents explains causes none, and a long collection is announced like a long step. |
| 3, later | At an age of about 30 s the hubs had under 50 conflicts each. One then reported a divergence, and the members in conflict rose from 323 to 1,830. | The criterion was an age and one instant with many conflicts. | See below. |
| 4, all changes | One epoch after 83.5 s, with no stall, restart or checkpoint. | | |
| 5, each write 20 ms slower, and a process stopped for 20 s | One epoch after 118.8 s, again with none. | | |
| 6, a checkpoint forced at 30% of the votes | 99% after 158 s, and all after 265 s, with 2,509 deferred links and 81 restarts. | A premature checkpoint leaves a long tail of completions at the hubs. | While a quarter of the votes is missing, a backlog delays the checkpoint for 300 s instead of 40 s. |

The channels of these runs were not verified. Run 1 has the symptom of the unexplained failure at 100,000 operators, in which the members joined in groups of 100 to 400. The guess had been a mass detachment of stragglers.

## Divergence by work

A hub of any network has many conflicts just after its own moves. What differs is how often its neighbours move. The table counts their moves for each constraint of the hub, for the
first, second, fourth and ninth largest hubs of 3,000 operators, in the engine's simulated time (`tests/support/search_network.py`, seed 3).

| Kind | After 1 s | After 4 s |
| --- | --- | --- |
| `medium` | 0.11 to 0.15 | Solved |
| `tight` | 0.35 to 0.45 | 0.48 to 0.62 |
| `very-tight`, which backtracking still solves at this size | | 1.3 to 2.0 |
| `small-operators` | 1.6 to 2.2, and 2 more each second | |

A divergence now needs 1.5 such moves besides the conflicts. The age of 10 s remains only as a minimum. On six cores, `very-tight` with 20,000 operators diverged at an age of 40 s, which is
the work of 7.5 s on 32 cores. `small-operators` diverged at 45 s on seven. The hubs of `medium` stayed near 0.2 in run 3 until the false divergence.

The stall level of a global attempt still falls with its age, since a diverging network without a hub needs that. The age is now measured against the *first round*, the time until 90% of
the neighbours have sent values. That took 20 to 24 s at the hubs of run 3. It replaces a factor that grew with the batch's size, which said nothing about the machines.

| Rejected | Why |
| --- | --- |
| An age that counts only while the own CPU is idle | `very-tight` keeps every CPU busy, and a hub with its own core is idle beside slow neighbours. |
| The neighbours' moves for the stall level too | One town is a small part of a hub's constraints, so it would delay the kinds with towns. It was not run. |

## The leader

| Finding | Evidence | Change |
| --- | --- | --- |
| Freeing a batch's votes held the interpreter lock. | 0.5 s for 100,000 votes, which is half of the time after which a lease is stale. A checkpoint frees the search's votes, their syncs and their unmatched links in its commit step. | Steps free 1,000 entries each. |
| A detachment completed the inverse of the neighbours. | That takes about 4 s after a commit of 100,000 members, and 12.6 s minus the usual 8 s is about as much. | Detachments use the part that is built. |
| One publication had every member's presence. | The leader's event loop passed all of it to the hosts at once. A host leaves a replica that is silent for 1.2 s. | Each step publishes 10,000 at most. |
| A new leader built its tables on the event loop. | 2.1 to 2.4 s with 100,000 scripted members, so its own hosts left it too. | A thread builds them. |
| A busy leader verified 8 claims for each of its steps. | Read in the code. | It verifies for half as long as the step took. |

The first two are the probable causes of the lost lease, which was never reproduced: scripted members have no checkpoint and no detachment.

With 30,000 real agents on four replicas, the leader was killed, and 3 s of work were added to its successor's start. The slowest change took 7.8 s before these changes and 6.7 s after them,
and the p99 was 5.5 and 5.7 s, in one run each. That shows no clear gain.

The leader's profile is flat. Of 31 s for 100,000 scripted members, updates take 5 s, the commit step 5 s, votes 3 s, encoding 3 s and the registry 4 s. Building the shared parts of a step's
updates once took the notices from 1.16 to 0.90 s, and the core's whole night from 29.6 to 27.6 s, in one run each. Huge pages gave 24.4 against 27.0 s, and were again not adopted.
The agents' profile is as flat: the search is a twentieth of it.

The promise check found a related delay in a batch of six members. Operators in force that the search had reached counted as members without channels, so the batch seemed crowded and its
checkpoint waited for 120 s. Only members count now.

## At full size

`medium` with 100,000 operators and seed 2, from nothing, under the reference WAN. Each row is one run, and neither was verified.

| Machines | Result |
| --- | --- |
| 25 machines | No detachment, election or silent replica. 85% had voted 20 s into the search. The checkpoint committed all members, and the first answers took 73 s at the median and 89 s at p99. 99,450 had no unverified link. The others were open at 240 s, with 170 to 900 agents in conflict. |
| One of 32 cores | No verdict in 150 s. The search began after 46 s. The third largest hub made 572 moves and met 279 dead ends in 83 s, and its neighbours' moves then passed 1.5 for each constraint. The divergence followed. |

**The guess that this input is easy and only slow was wrong.** In the engine, where a step takes no time, all but about 200 agents are consistent after 2 s. That number then stays between 150 and 235,
and the second and third largest hubs keep 150 to 540 conflicts each. With the four largest hubs stepping once a second, about 125 remained after 60 s. The 300 largest operators alone show the same,
with about 120 inconsistent. So the hubs form a hard core, which `medium` does not have at 30,000 operators. A hub has at most 50 cells, and the largest has about 500 constraints on each.

| Variant, with the 300 or 1,000 largest operators in the engine | Inconsistent agents when it was stopped |
| --- | --- |
| Backtracking, with the tentative regions of crowded cells | 114 and 121, after about 10 s |
| The stall level falls after 1.5 s: min-conflicts, then regions | 177 and 179, after 7 and 8.5 s |
| The same with 2 ticks of min-conflicts | 145 after 4 s, with 1,581 regions |

Those runs were too short to show that regions fail, and no variant was adopted. The engine of 0.6.0 sent the same number of frames on the 300 largest operators at 1.5 and 3.5 s, and had 114 inconsistent
agents after 8 s. So backtracking has not regressed. Whether the two solves of 0.6.0 in 46 and 56 s had this input is unknown.

## What remains

- The hubs' core. The criterion of divergence takes it for a diverging network, so all agents run min-conflicts, and the stall level starts no region for 600 s. On the 25 machines the agents in conflict rose
  from 500 to 2,500 at about the time of a flood of progress reports, which suggests that divergence. A criterion that tells a core from a whole network, and a region of the hubs' cells, are untried.
- The first round's factor delays the hubs' stall in that core too, as the factor of the batch's size did.
- `very-tight` and `small-operators` were not run to a verdict with the new criterion. Only the times of their divergence were checked.
- The commit is still one step. A status request waited 13.7 s for it on the 25 machines.
- A failover was not measured again with 100,000 real agents. With scripted members and before these changes, its p99 was 4.7 s after a kill and 6.1 s after a pause.
