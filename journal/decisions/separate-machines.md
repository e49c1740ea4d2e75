# 0.7.0 on separate machines

Status: the first run with 20,000 agent processes collapsed, and the second showed no violation. At 100,000 operators the verified answers are right, and bursts and failovers miss their targets.

## The questions

1. **Do the promises hold with a process for each agent, real packet loss, real power loss and lost disks?** On one machine, hundreds of agents share a process and its connections,
   loss is a simulated delay, and SIGKILL keeps unsynced writes. Recovery, batches, held saves and clearance are all newer than the last run on
   [999 machines](fault-tests.md#030-on-999-machines). The customer's test has 20,000 operators on 1,000 machines.
2. **Do the national targets hold when the CPUs are not shared, and are the answers right?** The [earlier runs](national-scale.md#the-question-for-separate-machines) were not verified.
   A first night of 100,000 operators costs over 2,000 CPU seconds, which 32 cores cannot supply in 60 s. About 25 machines can.

**1,000 machines were refused, and 500 were the most available.** The reference WAN was real packet delay and loss, between agents and between agents and replicas.
The machines were virtual, their processors can differ by a factor of two, and their traffic crossed tunnels that use the machines' own cores.

## Recording lost disks

The checker needs the results and votes that a store held when it was lost, and `chaos run` reads them from its own disk. On separate machines, the store's machine reads them
and reports them to the recorder, and destroys the store only after the recorder has confirmed. From there on the code is that of `chaos run`, and the checker is unchanged.
Inferring a loss from an agent's `frozen` status was rejected: the check that only a lost store freezes would then be circular.

## Rehearsals

One ran locally, and two on 27 machines with 400 agent processes and one full town.

| Finding | Cause | Outcome |
| --- | --- | --- |
| Four agents did not start after a power loss and the loss of their stores. | A start wrote the recovery key's file without fsync, because "the next start would repair it". The file was empty, and the store from which to repair it was gone. | Fixed. SIGKILL cannot show this. |
| P13: a radio made no progress. | Its neighbour had no radios, so it never confirmed, and the agent rightly waited. | After the repair, such a neighbour now confirms as a person would. |
| P1: six results had an unverified link without a loss. | A lost store also gave its results from before the history, in which the first night had deferred that link. The leader's log shows the deferral. | A false report. The checker assumes that every initial link is in force. |

## The first run collapsed

The input of both runs was `firstnight-sectors` with seed 7101: 20,000 operators, 95,232 cells, 213,911 constraints, ten full towns, and 6,838 neighbours at the largest hub. Each agent had
its own process, and there were three replicas. In the first run, at 2d40ce21, every machine but the recorder's had two cores.

Sessions took 108 s to open. The first night had no epoch after 250 s. About 4,100 members went offline during the saves, and never returned.

| Evidence | Cause | Change in e856022c |
| --- | --- | --- |
| The replicas' machines were 70% busy before the first save. | A replica pinged each host once a second. That is three packets, so 21,000 a second for 7,000 hosts. | Each further 500 hosts get an idle interval that is 1 s longer, up to 15 s. 7,000 hosts then cost about 1,600 pings a second. |
| 995 logs had "no heartbeat reply within 2 s", and no replica timed out a host. | A host dropped a slow replica without having another. | It keeps the connection for 8 s. The move after 1.2 s of silence remains, because it connects first. |
| One replica took 70,900 connections for 5,750 hosts. | Each silence of 1.2 s started a handshake with another replica, also after false alarms. | A false alarm doubles that timeout. |
| The listen queue overflowed 912,000 times, and a status took up to 30 s. | uvloop accepts one connection in each iteration of the event loop. With long iterations, each client had given up before its turn. | A listener accepts up to 256 more at once. |

The four changes were not measured one by one, and the second run also gave the replicas four cores. So that run does not show how much each contributes.
The cost is that an idle host beyond the first 500 of its replica counts as online for up to 14 s longer after its machine dies. One that has been sent a frame is pinged after 2 s, as before.

Every benchmark on one machine had hidden this, because 30 processes have 30 connections. The run of 0.3.0 had ten replicas. The advice of one replica for each 20,000 members came from runs with 118 processes.

## The second run

It ran at 51480ba7 on 494 of 500 machines. Most agents shared a one-core machine with 41 others. The 27 machines with the largest operators had two cores, as had each etcd member. The replicas had four, and the recorder eight.

| Phase | Result |
| --- | --- |
| Start | All sessions were open after 79 s, of which about 35 s went to starting Python 42 times on one core. |
| First night | p50 43.9 s, **p99 51.5 s**, and all in 74.5 s, with 781 retuned cells. It was verified. The leader had all saves after about 15 s, and all votes of the checkpoint after 35 s. |
| 969 additions at 100 a second | p50 0.22 s, **p99 0.70 s**, and at most 0.98 s. Each answer was verified with its neighbours'. |
| 255 s of faults under load | All 6,539 changes got a verdict, and no log has a traceback. |

The load was 10 additions a second, the contradictions, consents, locks and what-ifs of `chaos run`, 200 reads a second, and radios at 100 operators.

| From, s | Fault | Effect |
| --- | --- | --- |
| 7 | Power loss of 14 machines | Their agents were back after 30 s. |
| 37 | Power loss of the leader | No verdict for 3.4 s. The slowest change of that period took 7.7 s, and all sessions were open after 25 s. |
| 63 | 25 machines fall silent, and lose power | The median change stayed at 0.3 s. |
| 76; 106 | Power loss of an etcd member; of the largest hub | No interval of 2 s without a verdict. |
| 121 to 135 | 102 stores are lost after a power loss: 60 empty, 22 also without their keys, and 20 silently rolled back. One is that of the third largest hub, and 28 have radios. | 90 frozen statuses were read. Each operator applied its document again. |
| 156 | 50 machines, a replica and an etcd member are cut off for 30 s. | No verdict for 2.2 s. All sessions were open 12 s after the repair. |
| 191 | The second largest hub is paused for 15 s. | |
| 216 | Power loss of all replicas and etcd members for 10 s | The first verdict came 16 s after their restart, and the last session after 66 s. |

The slowest change took 227 s. It was the replacement of the hub's lost document, which needs 4,600 neighbours at once. It committed 65 s after the last session had opened, and five other changes were blocked until then.

Six frozen members applied their documents again with `--defer-offline`.

### The check

The history has 6,525 acknowledged writes, 332,479 results and 2,694 epochs. **No check reported a violation.** They covered 8.3 million relations, 520 refutations and 486,234 relations
that a lost store's channels protect, and also the radios, the listings, the audit and the final nightly run. The check of the six deferrals was stopped unfinished, 40 minutes after the start of `chaos check`.
The other results come from running the checker's steps separately.

The run preceded the release's last changes, and was not repeated. Only two epochs were read at all 20,000 agents, besides the first night's. The checker is slow at this size:
it scans all events for each protected epoch, and indexes the history again for each deferral.

## 100,000 operators

The runs had 25 machines with 151 cores: six replicas with four cores, three etcd members, 112 agent processes, and a process for each of the six largest hubs. Each machine read its own
agents' results, in 5 to 20 s, and the verifier ran afterwards. All but the first row ran at 6e01646c. `medium` had seed 9001, 425,101 cells and 11,540 neighbours at the largest hub.

| First night | p50, s | p99, s | All, s | Verified |
| --- | --- | --- | --- | --- |
| `medium`, seed 2, from nothing, at e856022c | 79 | **Over 240** | **Stopped** | No |
| `medium` with current channels | 42, 71, 79 | 45, **75**, **87** | 45, 76, 89 | Yes |
| `firstnight-sectors`, seed 7103: 50 full towns, 1,048,879 constraints, and 30,488 neighbours at the largest hub | 79 | **90** | 200 | Yes |

From nothing, 99% had a first answer after 89 s. But about 550 operators never got a final one, and 31,571 waited for a link. That run was not repeated, because the
[hubs' core](national-scale.md) does not converge in simulation either.

The three nights with current channels had the same input and machines. The checkpoint opened after about 10 s in the first, and after 35 to 40 s in the others, so the difference lies in the saves. The later two
began on disks that had just had the previous run's stores deleted. That was not traced. The leader stalled for 9 to 12 s at the commit.

| Stream of `mixed` changes | Target | p50, s | p99, s | p99 without the ten busiest operators, s |
| --- | --- | --- | --- | --- |
| 2,000 at 100 a second | 1 | 0.17, 0.16, 0.18 | 0.60, 0.68, 0.66 | 0.60, 0.58, 0.58 |
| 15,000 at 1,000 a second | 5 | 0.39, 0.52, 1.07 | **20.9, 17.2, 6.2** | 0.85, 1.07, 2.85 |
| The largest hub is killed for 20 s: the others' changes | 10 | 0.17, 0.19 | 0.52, 0.55 | 0.51, 0.54 |
| The leader is killed | 10 | 0.37, 2.5, 2.3 | **10.4, 15.6, 15.0** | 5.6, 15.8, 15.0 |
| The leader is paused | 10 | 1.3, 1.1 | **13.6, 13.1** | 13.5, 13.0 |

Every change got a verdict. The tail of a burst belongs to the hubs, of which the largest saves 85 times a second.

**In four of the five failovers, 28 to 30% of the answers were `incomplete`.** Each of those leaders began 3.3 to 5.4 s after the fault or the deposition, and needed 45 to 50 s to open all sessions. The fifth began after 2.2 s, and needed 25 s.
The hubs listed one to ten links as unverified. The likely cause is that the time for which unseen members count as online grows only with the sessions so far, and ran out. It errs on the safe side, and is open.

The verifier accepted the result after the first stream at 100 a second, and that after the third burst and the third kill. The other ten streams ran one after another, and their result was read only after each pause.
The hubs then answered for an earlier epoch than the others, because deferred links were still being completed, so the verifier rejected those two reads as a mix of epochs. In the last read they were two epochs apart.
With its epochs and statuses ignored, the verifier accepted its channels against all 52,000 changes. The answers during the streams were checked only for their status.

## Mistakes

- A trace script that had not been rehearsed made every new leader fail, which cost nine minutes of 25 machines.
- The hubs' logs of the night from nothing were not copied before the machines were released.
- In the first series at 6e01646c, some machines read their results past the start of the next stream, and skipped their share. One burst, one kill of the hub and one of the leader were discarded for that, and the cluster was started afresh.
- The first run with 20,000 processes was rehearsed with the right agents for each machine, but with 133 hosts for each replica instead of 6,700.
