# A failover within three seconds

Status: built. The goal holds at 20,000 operators, in one or two runs of each fault.

**Problem.** With 60 operators and 40 changes a second, the slowest 1% took 23 s when the leader was paused, 6.2 s for a follower and 6.8 s for etcd's leader. The 23 s were the
[unresponsive mark](event-driven-retries.md). The rest was a chain of timeouts: a lease of 3 s, heartbeats of 4 to 5 s, and etcd requests of 1 s and then 1.5 s.
At 20,000 members, a new leader also read the registry for 0.9 s, loaded it for 0.6 s, and answered every agent before the few that had work.

## Results

p99 in seconds of the changes that do not need the failed machine, from `python -m benchmarks.failover` at 40 changes a second. [The table of failovers](../reviews/measurements-before-0.7.0.md#failovers) has the method.

| Fault | 0.6.0, 600 operators | Now, 600 | Now, 20,000: p99; maximum | The change that decides it |
| --- | --- | --- | --- | --- |
| Leader paused | 5.08, 5.51, 5.18 | 1.65, 1.95, 2.02 | 2.68; 2.79 and 2.49; 3.66 | The stale lease, and the hosts' move |
| Leader killed | 1.87, 1.55, 1.05 | 1.00, 1.17, 0.85 | 1.81; 2.28 | The copy of the log, and the paced sessions |
| Follower paused | 3.61, 5.13, 5.31 | 2.08, 2.20, 2.55 | 2.40; 2.52 | The hosts' move alone |
| Follower killed | 1.13, one run | 1.37, one run | 1.24; 1.46 | |
| etcd's leader paused | 3.11, 3.06, 3.26 | 1.21, 1.72, 2.41 | 1.75; 1.82 | Hedging alone |
| etcd's leader killed | 3.04, one run | 1.98, one run | not run | Hedging alone |
| An etcd follower paused; killed | 1.15; 0.96, one run | 0.99; 0.95, one run | not run | |
| Hub paused | 0.59, one run | 1.05, one run | 0.55; 1.63 | |
| Hub killed | 0.69, 0.77, 0.60 | 0.57, 0.72, 0.79 | 0.55; 0.93 | |

The single runs at 600 predate the paced sessions. Hosts choose their replicas at random, so the failed one served from 1 to 600 of the 600 operators, and from 7,920 to 18,021 of the 20,000.
The runs at 600 ended with a verification of all answers, and those at 20,000 only checked that no change was refuted. 0.6.0 was not run at 20,000: its documents give maxima of 6.5 s for a pause and 3.8 s for a kill.

The study's 12.5 s for other members beside a dead hub did not appear on this input, also not in 0.6.0. It did not separate the changes that need the hub. Here a change needs it if it is the hub's own or its owner reports it as blocked by the hub,
which is the product's own word, and no independent check. The shorter wait for a dead peer is therefore measured only in the simulator.

## Detecting a hung leader

| Option | Verdict |
| --- | --- |
| A shorter lease | etcd's minimum is 2 s with its default election timeout. |
| A heartbeat key that the leader writes five times a second | An idle cooperative would add 432,000 revisions a day, which only commits compact. |
| Pings alone | A step of 1 s would depose a busy leader, and its successor is busier. |
| The lease's remaining time alone | It also falls while etcd itself is paused. |
| **Both: no answer to a ping for 0.8 s, and no renewal for 1 s** | A busy leader renews in a thread, and one that waits for etcd answers pings. The standby deposed 0.95 and 1.04 s after the pause. |

Safety is the fence's, as before. With 12 busy loops beside the whole cluster on three cores and 1% injected loss, 60 s of changes had no election and no move of a host. The injection does not delay pings, so lost pings are untested. One loss costs 0.3 s, and a false move costs a reconnection.

A reviewer's fault runs found two more cases. A leader that was restarted at once won the election in 3 of 4 trials, and made a cold start beside two standbys: a replica without continuity now waits 1.5 s.
A follower with 0.8 s of delay took the lead from a starved leader, and stalled changes for 27 s: a standby whose own etcd requests take over 0.5 s no longer deposes.

## Taking over

| Cost at 20,000 members | Before | Now |
| --- | --- | --- |
| Reading the registry from etcd | 0.75 to 0.94 s | Only the last half second's entries |
| Building the leader, on a busy machine | 0.98 to 1.06 s | 0.58 s. Each of 14 tables had scanned all 80,000 rows. |
| From the deposition until the leader is built, on a quiet one | | 0.46 and 0.48 s |

A standby keeps encoded rows, not a decoded leader: applying every commit to the leader's tables would be a second implementation of them, for 0.4 s. The head's digest chains the entries, so that a copy of a lost history is never extended. Only two
followers are standbys, because each reads every commit.

The profile at 6,000 members showed the larger cost: 0.5 ms for each claim at a replica, 0.1 ms for each sync at the leader, and 1.3 ms at each agent, all ahead of the changes. Prioritizing syncs at the leader would have left the other two. Pacing the claims
paces all three, and an agent with work bypasses the queue. The pacing was not switched off at 20,000, so its own gain is unmeasured. Its cost is that an idle agent shows `connecting` for some seconds longer, and meanwhile refuses a what-if and
treats its links as unknown in a guard.

## What remains

- The floor for a hung leader is about 1.0 s of detection, 0.5 s of loading and three round trips. At 100,000 members, detection takes 2 s and loading about five times as long. That size was not run.
- A leader that is slow and not silent keeps its lease: with 0.3 to 0.8 s of delay, the reviewer's slowest change took 4.2 to 5.4 s. One that is cut off from etcd costs 3.4 s.
- A hung replica is also a relay. Its relayed pairs still move only after their connections' heartbeat timeouts.

## A lost cancellation

`test_host_leaves_a_replica_that_is_cut_off_from_the_registry` timed out in about 6% of its runs under load: the remaining replica kept following a leader that had stopped, and never led.
The likely cause is that `asyncio.wait_for` of Python 3.11 drops a cancellation that coincides with its result, so the election loop waited for the following task for ever.
The watch now uses `asyncio.timeout`, and the election loop repeats its cancellation until the task ends. With both, 300 of 300 runs passed. They were not tried separately.
