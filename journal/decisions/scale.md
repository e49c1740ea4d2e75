# From one machine to many

Every run on separate machines, in order, with the failures. Raw figures are in `benchmarks/results/machines.jsonl`.
The runs on 113 machines, up to 200,000 operators, are described in [leader-overload.md](leader-overload.md).

## Set-up

The machines are one-core AMD EPYC virtual machines with 4 GiB. The reference WAN (100 ms round trip, 20 ms jitter, 1% loss,
1% reordering) was injected below TCP, between operator machines and between them and the coordinators. Coordinators and
three etcd members each had a machine, with no delay among them; from 200 machines up those had two cores. The driver had a
larger machine with no delay to anyone. These machines also hosted their share of agents, which therefore saw less delay.
Traffic crossed tunnels that use the machines' own cores, and processors differ by up to a factor of two.

Each machine fetched only its own bundle from `chanmesh cluster prepare` and ran `chanmesh cluster up`. The driver ran
`python -m benchmarks.machines` or `chanmesh chaos record`. The workload is `medium`. Every solve, and the last epoch of
every stream, was read from all agents and verified. Each row is one run.

## Runs without faults

Start-up times count from the start of the first agent process. "Connected" is when every process has a connection to each
neighbour's process, and the time in brackets is how long that took after the last document was saved. The total includes
the driver's own preparation of one long poll per agent.

| Commit | Machines x agents | Agent processes | Connected s | First solve s | Total s | Second cold s | Nightly s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 974ab46 | 32 x 20 | 32 | 5.1 (0.5) | 1.3 | 7.2 | 1.2 | 0.9 |
| 974ab46 | 32 x 20 | 640 | **never** | | | | |
| 56c5666 | 200 x 20 | 4,000 | 37.5 (3.2) | 3.7 | 48.0 | 2.6 | 2.0 |
| 56c5666 | 200 x 100 | 200 | 18.8 (3.9) | 6.3 | 28.8 | 5.1 | 2.2 |
| b2a5e35 | 500 x 40 | 500 | 16.2 (6.4) | 6.4 | 27.4 | 5.0 | 2.2 |
| b2a5e35 | 500 x 40 | 20,000 | 147.2 (30.9) | 9.3 | 196.1 | not run | 3.8 |
| f891056 | 32 x 20 | 640 | 24.0 (1.7) | 2.2 | 28.2 | not run | 1.1 |
| f891056 | 32 x 20 | 640 | 23.7 (2.0) | 2.6 | 28.1 | not run | not run |
| f891056 | 32 x 20 | 640 | 24.0 (1.3) | 2.7 | 28.4 | not run | not run |
| 3f89996 | 999 x 20 | 20,000 | 128.3 (32.7) | 8.0 | 177.2 | not run | 4.7 |

With 20,000 processes, 40 interpreters start on one core, and all had a session after 116 s. One pass of the driver over
20,000 processes takes tens of seconds, so that row's connection time is an upper bound, and about 40 s of its total is
measurement. The largest hub held 3,202 connections.
The same holds for the row of 999 machines, where the thousandth was the driver and all sessions were open after 96 s.
At f891056 the coordinators' machines had one core, and a co-hosted `very-tight` solve of 640 agents took 3.0 s. `tight` and
`very-tight` were not run on 999 machines, because the fault test had to be repeated.

| Machines x agents, processes | Additions at 10/s: count, p50, p99 s | Burst s | Refutation s | Agent CPU s per machine, median and worst | Agent MiB per machine, median and worst | Busiest coordinator |
| --- | --- | --- | --- | --- | --- | --- |
| 32 x 20, 32 | 200, 0.58, 1.37 | 3.2 | 3.5 | 1.9, 2.2 | 69, 70 | 3.6 s, 63 MiB |
| 200 x 20, 4,000 | 200, 0.54, 1.15 | 3.0 | 4.3 | 20.6, 32.7 | 1,252, 1,282 | 15.4 s, 90 MiB |
| 200 x 100, 200 | not run | | | 4.7, 7.2 | 96, 117 | 13.6 s, 147 MiB |
| 500 x 40, 500 | not run | | | 4.0, 9.0 | 77, 113 | 14.9 s, 163 MiB |
| 500 x 40, 20,000 | 1,000, 0.71, 1.92 | 5.1 | 3.8 | 47.7, 87.4 | 2,336, 2,447 | 90.6 s, 201 MiB |
| 32 x 20, 640 | 200, 0.47, 1.14 | 2.7 | 2.9 | 15.9, 22.6 | 1,162, 1,171 | 5.9 s, 74 MiB |
| 999 x 20, 20,000 | 1,000, **1.15, 2.43** | 7.4 | 3.3 | 24.8, 40.8 | 1,218, 1,226 | 176.1 s, 354 MiB |

CPU time includes start-up, and in the row of 500 machines and 20,000 processes stops before the nightly run and the burst. Memory is the sum of the processes' resident sizes, which counts shared
libraries once per process.

### Why additions miss their target on 999 machines

The target is a p50 of 0.6 s and a p99 of 2 s. A change waits for the open attempt and then for its own, and the median
attempt took 0.54 s, with 17 voters. On 32 machines the first attempts of the stream mostly took about 0.2 s.

| Candidate | Observation |
| --- | --- |
| CPU | No. Ordinary machines were 85 to 92% idle, the three largest hubs' 66 to 70%, and the leader used a third of a core. |
| Connections to new neighbours | No. The whole stream dialled twice. |
| Idle tunnels | In part. Above 256 machines, the test network delays a packet to a peer that was idle for 30 s. A first TCP connect took 142 ms and a second 114 ms (medians of 144). |
| Loss | Probably in part. The median retransmission timeout on one machine was 336 ms, and an attempt waits for its slowest voter. Median attempts took 0.43 s with up to 8 voters and 0.61 s with over 20. |

Neither explains 0.43 s for a small attempt, so **part of the delay is unexplained**. The next step is the same stream
without loss, and with 20,000 processes on fewer than 256 machines.

**The slowest addition took 61.7 s**, and the next 2.9 s. Its attempt took 0.21 s, and 7 s after the PATCH was due its agent
took part in a neighbour's change without asking for an epoch. So the PATCH most likely stalled on its way from the driver
until the client's 60 s timeout, and the retry succeeded. No packet capture shows why.

## Runs with faults

`chanmesh chaos record` at 10 changes and 200 reads a second. A power loss kills the processes without closing their
connections and drops unsynced writes. The machines were restarted 4 s later.

| Commit | Machines, agents | Faults | Acknowledged writes | Assignments read | Violations | Change latency p50, p99, worst s |
| --- | --- | --- | --- | --- | --- | --- |
| fd7390d | 32, 3,200 | Power loss of the hub, of all coordinators with etcd, and of all 25 operator machines; a two-way and a one-way partition | 1,584 | 67,104 | 0 | 1.2, 17.1, 20.3 |
| 56c5666 | 200, 20,000 | Power loss of three hubs, of all coordinators with etcd, and of 20 machines; 43 machines partitioned for 20 s | 1,729 | 120,271 | 0 | 2.6, 23.4, 58.1 |
| b2a5e35 | 500, 20,000 | Power loss of three hubs, of all coordinators with etcd, and of 50 machines; 100 machines partitioned for 20 to 30 s | 1,823 | 121,375 | 0 | 1.4, 24.7, 28.2 |
| f891056 | 32, 640 processes | Power loss of three hubs, of all coordinators with etcd, and of 3 machines; a two-way and a one-way partition | 1,812 | 79,978 | 0 | 1.7, 28.2, 29.3 |
| f891056 | 32, 640 processes | The same seed and faults, to examine refused reads | 1,812 | 79,948 | 0 | 2.0, 29.4, 49.0 |
| 3f89996 | 999, 20,000 processes | Power loss of three hubs, of all coordinators with etcd, and of 80 machines; 100 machines partitioned; a one-way partition | 2,683 | 59,786 | **Recorder crashed** | |
| 3f89996 | 999, 20,000 processes | The same faults with a new seed, in 170 s instead of 220 s | 2,059 | 122,975 | 0 | 19.4, 183.6, 200.5 |
| d8bc4cb | 44 with eight cores, 20,000 processes | SIGKILL of all coordinators, twice; power loss of 4 machines with the largest hubs, and of the 13 with coordinators and etcd; a two-way and a one-way partition | 2,687 | 152,689 | 0 | 12.0, 72.9, 103.6 |

The worst latencies include changes whose owners were down or partitioned. No agent or coordinator logged an error in these
runs. The first three rows have co-hosted agents. A power loss also drops unsynced log lines, so from the fifth row on the logs
were kept on another disk. Of the 999 machines, one's log summary could not be fetched, nor one's that was lost.

- On 999 machines a partition took 15 to 22 s to apply or to heal, so the faults overlapped and the last probably ended after the
  recorder's repair time. Every change was covered 45 s after that time, and 49 s after it in the last row.
- The second run on 999 machines lost a machine, unplanned, during its last reads. It ended on a confirmed refutation, so its
  final nightly run did not test P9. The last row's did.

## What failed

**Two of 640 processes stopped completing TLS handshakes for good.** With a process per agent, neighbours dial each other
at once, and the loser's dial is cancelled. uvloop then closes a connected socket without calling `connection_lost`. The
handshake queue raised on that socket and was never scheduled again. The first guess was the network, because TCP connected
and only some pairs failed; a dial with twenty other identities showed that it was the process. Co-hosted agents had hidden
the race, with 31 connections per process. Fixed in f51e0df.

**The first fault run refused to start**, because the recorder compared documents before the machines had saved them. It now
waits until every agent has asked for an epoch.

**1,000 machines could not be had.** The request failed after ten minutes with "no nodes could be started right now".
Ten minutes later a request for 500 succeeded, so the largest runs have 40 agents per machine, not 20. Sizes between 500
and 1,000 were not tried.
A later request for 1,000 succeeded after ten minutes.

**The recorder crashed** 4 s after the repair of the first fault run on 999 machines. aiohttp's DNS cache holds 1,000 keys,
and raises `KeyError` if it evicts one before a waiting request has read it. The history has no violation of P1 to P4. The checker
reports P6 for 17,245 agents, which were never read after the repair. The second run used IP addresses. Fixed in d524401.

**Replicas could not reach a restarted leader for 50 s and for 65 s**, in the two fault runs on 999 machines. Two coordinators
came up 5 s before the others, and one of them led. Agents leave a replica that has no leader, so they gathered at the leader,
and the other replicas' handshakes queued behind theirs. A replica gave up after 10 s and went to the end of the queue.
The same warning appeared during that cluster's first start-up. Co-hosted agents had hidden this, with 500 connections.

Twenty thousand processes on 44 machines reproduced it. All coordinators were killed, two restarted after 4 s and the rest after
10 s, once with each timeout and in the same fault run:

| Replica's handshake timeout | Failed replica handshakes logged | Election to first solved epoch s | Kill until nearly all reads succeed s |
| --- | --- | --- | --- |
| 10 s (11b8600) | 16 | 41 | about 45 |
| 60 s (d8bc4cb) | 0 | 11 | about 45 |

So the longer timeout ends the retries, but **full recovery is no faster in this one comparison**, and it was not measured on
999 machines. A separate listener for replicas would keep them out of the agents' queue; it was not built.

**Agents answered 404 for epochs that they had missed**: 24 and 27 of 80,000 reads on 32 machines, and 5 on 999. The checker
accepts a refused read. In the run that was examined, all three such agents had been partitioned and had received mail, and no
agent had rejoined. When mail replaces unread mail, the agent cannot know which constraints were bound in between, and refuses
by design. The documentation had not said so.

## What one machine showed

`benchmarks/results/suite.jsonl` at a9e4e19 has every final run with its commit and the cores that other jobs kept busy: 10 to 32 of
32. Most 20,000-operator benchmarks ran once, not three times, and the central solvers ran at other moments than the cluster.

- **On `tight`, a cold solve is not twice as fast as CaDiCaL**: 13.6 s against 16.2 s for the same seed. The solve costs 240
  CPU seconds, which is 8 s on each of 30 processes. On `medium` it is 9.5 s against 72.7 s, but central min-conflicts needs
  only 2.1 s.
- **Retuning** over three streams of 60 changes was 39, 21 and 20 cells, against minima of 22, 20 and 9: 1.6 times in sum,
  and 2.2 times in the worst stream.
- **Over 10,000 epochs** the registry stayed at 4.0 MiB, and the busiest store stopped at 1.0 MiB once it held its 1,000
  results. The quieter stores had not reached that bound, so their sum was still growing, and the processes' peak memory
  rose from 304 to 321 MiB.
- **One addition in 300 retuned 17,254 cells** and took 22 s at the baseline, and a burst took 55 s. At 2,000 operators one
  change in 60 retuned 136 cells where 6 sufficed. The median hid both. After the search's fixes the same burst benchmark
  took 5.5 s, and the same addition benchmark had a p99 of 1.07 s, though on the recalibrated generator.
- **Two cores, 20,000 agents** (seven processes pinned to two cores that other jobs also used). At df46d04 the coordinator
  timed hosts out 12 times in four minutes, each time dropping 2,857 sessions, and the run was stopped undecided. The likely
  cause, not measured, is full garbage collections of 800 MiB heaps on a fifth of a core. A busy host now asks for a
  heartbeat timeout that grows with its agents, up to the existing limit of 12 s more. At 209c874 there were 3 timeouts,
  start-up took 186 s, the solve 310 s, and the result was verified: 813 CPU seconds and 5.9 GiB in all.

## With concurrent attempts, and faults present

`town-disk` with `current`, driven by `python -m benchmarks.machines`. Each column is one run. After the first solve, the members of some machines
stayed offline, the largest hub's commits hung, and 20 contradictions stood. The first two were repaired at the end of the recording, so that every
agent could be read, and were injected again for the cold solve. A cold solve starts from `current`, so every document dropped it first.

| | 30 machines, 600 processes | 30 machines, 20,000 agents in 60 processes, no WAN | 999 machines, 20,000 processes |
| --- | --- | --- | --- |
| Commit | 9957d43; restarted processes ran up to 3 minutes later code | 95cda5f or the next few; cold solve at 39f7887 | d5f29f2 |
| Faulty operators | 21 | 668 | 211 |
| First solve s | 2.1 | 8.6 | 7.7 |
| Additions: count, p50, p99, max s | 340, 0.15, 0.30, 0.40 | 180, 0.06, 0.09, 0.12 | 790, 0.20, 0.55, 0.85 |
| Nightly s | 4.3 | 5.8 | 7.8 |
| Coordinators' restart until the first answer or commit, s | 2.3 | 3.9 | 8.7 |
| Acknowledged writes, violations | 2,267, 0 | 892, 0 | 2,973, 0 |
| Dropping `current` at 400 a second: p50, p99 s | 0.30, 0.55 | 0.10, 0.24 | 1.4, 4.0 |
| Cold solve | none in 120 s | none in 180 s | none in 150 s |

Two replicas and etcd restarted 5 s before the other replicas. The second run had no partition.

### An addition, hop by hop

Medians in ms. One machine has a total of 140 without faults (`benchmarks.isolation healthy`).

| Hop | 30 machines | 999 machines | Cause of the difference |
| --- | --- | --- | --- |
| The client's PATCH until its acknowledgement | 12 | 36 | The client is on another machine. With 20,000 processes it opens a connection for each request, and most are first contacts, which take a second request. The hubs' documents are also larger. |
| Acknowledgement until the verdict | 138 | 157 | The next two rows account for 15 of the 19. |
| Probe: a request that reaches only the agent | 4 | 7 | The new connection. |
| Probe: a read of the latest epoch, including that | 133 | 148 | One WAN round trip, and the leader's lease check. Nine agents in ten pass a follower, against two in three. Not split further. |
| Total | 152 | 198 | |

A commit therefore costs 9 ms more than a read. The earlier gap, 1.15 s against about 0.5 s, is gone with the wait for a shared attempt's slowest voter.

### What failed

- **No cold solve with towns and faults got a verdict.** The first rehearsal's could not: its stuck hub never voted ([fault-tests.md](fault-tests.md)). On 999
  machines, 19,000 agents had voted within 15 s, and about 780 searched throughout. The attempt restarted at the start, probably when the hub became unavailable, and again
  at an age of about 128 s with no new fault. The second rehearsal restarted too. The leader logs no reason, and the cause is not known. The rehearsals
  therefore exercised the script's cold phase only up to its timeout.
- **Up to 12,300 sessions dropped at the end of the recording**, after 20 agent processes were started on each coordinator's two-core machine. All were back 15 s later.
  The likely cause is that the replicas were short of CPU. The first rehearsal showed it as slow reads.
- **The checker stalled on the history of 999 machines**, in a solver call on the whole network. Some refutations were joint, and their second owner had not been read in that
  epoch. Others preceded the first read of a participant. It now bounds both by the reads around them, and skips that call unless every owner was read. Nobody else has reviewed
  this change. All 875 refuted results were then confirmed, with the epochs split over 16 processes.
- Only the logs of the coordinators and of the 50 machines that lost power were searched for tracebacks on 999 machines. They had none.
