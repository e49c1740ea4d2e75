# Measurements of 0.3.0 to 0.6.0, and of early 0.7.0

Status: recorded. These tables were in the manual until it was cut to one release's figures. Each names the release that it measured.

## Performance

Unless a section says otherwise: release 0.4.0, 20,000 operators, real processes with TLS and fsync, the reference WAN (100 ms round trip,
20 ms jitter, 1% loss, 1% reordering), and verified answers. The machine is a 32-core AMD EPYC virtual machine with 128 GiB and
Python 3.11.7. A *quiet* run has it to itself, with 30 agent processes. A *loaded* run shares it with other jobs.

Refutations, hard workloads and public instances are in search-results.md, and failovers in operations.md.
[The journal](../decisions/concurrent-performance.md) has each run.

### This release against 0.6.0

```sh
chanmesh generate medium --seed 9001 -o scenario.jsonl --changes changes.jsonl --change-kind mixed --change-count 1500 --change-rate 100
chanmesh run scenario.jsonl --changes changes.jsonl --output result.jsonl --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl --changes changes.jsonl
```

Each version had three quiet runs, in turns, with the seeds 9001 to 9003. "0.7.0" is the development version 06052d83. No agent had a hook, and all six results were verified.
**Every target in this table was missed.**

| Measure | Target | 0.7.0 | 0.6.0 |
| --- | --- | --- | --- |
| First night, from the first save, s | 15 | 15.2, 15.9, 16.2 | 136, 146, 191, in earlier runs |
| Change, p50, s | 0.13 | 0.15, 0.15, 0.15 | 0.16, 0.15, 0.15 |
| Change, p99, s | 0.6 | 1.05, 0.72, 1.16 | 1.41, 1.37, 1.12 |
| Change, maximum, s | | 1.93, 1.94, 2.45 | 2.24, 2.71, 1.63 |
| Start of all agents, s | | 29, 35, 33 | 33, 35, 35, with their saves |
| CPU of the cluster (`cpu_s`), s | 350, without the changes | 567, 596, 624 | 772, 783, 838 |

**The later version 50f7d91f had a longer tail: 2.17 s at p99,** in one quiet run with seed 9004, and 0.15 s at p50. The cause is not known. In a burst of 15,000 changes at 1,000 a second
(seed 9005), p50 was 0.95 s and p99 **27.6 s**, against a target of 2 s. Both were verified, and their first nights took 15.7 and 15.4 s.

`chanmesh run` of 0.6.0 reports a first solve of 8.2 to 8.9 s. That figure leaves out the saves, and uses a leader that exists only for tests.
Search results has the first nights of crowded networks, and Clearance the time until a retuning is on the air.

### Cold solves

**In 0.5.0, cold solves took 1.1 to 2.1 times as long as in 0.2.0. The limit is 1.25 times.**

```sh
chanmesh generate tight --seed 9101 -o scenario.jsonl
chanmesh run scenario.jsonl --output result.jsonl --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl
```

Seconds from the request until the last agent reports the epoch, for seeds 9101 to 9103. The runs were quiet, and the versions alternated
on one machine, each with its own `chanmesh run`. "0.5.0" is a development version.

| Workload | 0.5.0 | 0.2.0 | Ratio |
| --- | --- | --- | --- |
| `medium` | 6.3, 6.0, 6.6 | 5.6, 4.8, 5.1 | 1.13, 1.26, 1.29 |
| `tight` | 10.0, 11.0, 12.7 | 8.1, 7.5, 8.0 | 1.23, 1.48, 1.59 |
| `duplex`, two seeds | 21.8, 23.4 | 10.8, 10.9 | 2.02, 2.14 |

| Cause | Cost |
| --- | --- |
| Each agent syncs the epoch before it reports it, and all 20,000 share one disk. | About 1 s, or 2.4 s on a slow disk |
| The leader takes longer to record the decision. | About 0.6 s |
| For privacy, a nogood names only channels that were sent on its link, so hubs try more of them. | `duplex` sends twice the frames, and `tight` up to 1.2 times |

`python -m benchmarks.timeline scenario.jsonl` prints the phases of a first night, and what the processes did in them. [The journal](../decisions/where-the-time-goes.md) has the analysis.

### Additions, first solve and nightly run

```sh
python -m benchmarks.isolation healthy all-at-once --duration 25 --full-epochs 0 --seed 911
```

Cell additions arrive open loop at 10 a second on the `many-hubs` workload. They are Zipf-skewed, so the largest hub makes 9% of
them. Latency runs from an addition's scheduled time until its owner reports a solved epoch that covers it. The floor is two
one-way delays, 0.1 s, and a lost segment adds 0.3 s. A stream has about 260 additions, so its p99 depends on its few slowest.

Three quiet runs of each release, alternating, with seeds 911 to 913. Times are in seconds.

| Measure | 0.5.0 | 0.3.0 |
| --- | --- | --- |
| First solve, until the last agent reports it | 6.3, 6.2, 8.4 | 5.9, 5.8, 5.7 |
| `healthy`: p50 | 0.14, 0.14, 0.14 | 0.14, 0.14, 0.14 |
| `healthy`: p99 | 0.44, 0.45, 0.44 | 0.44, 0.45, 0.45 |
| `healthy`: maximum | 0.47, 1.04, 0.74 | 0.70, 1.03, 0.66 |
| `all-at-once`: p50 | 0.17, 0.18, 0.17 | 0.26, 0.24, 0.26 |
| `all-at-once`: p99 | 1.26, **1.86**, 1.45 | 0.97, 0.96, 0.97 |
| `all-at-once`: maximum | 1.76, 1.89, 1.77 | 1.06, 1.35, 1.17 |
| `all-at-once`: nightly run | 4.0, 3.9, 3.5 | 4.1, 3.6, 3.7 |

**The p99 of `all-at-once` was higher in 0.5.0 than in 0.3.0, and one run exceeded its limit of 1.5 s.** The machine's host was short of CPU in the third run of 0.5.0.

Other situations had one quiet run each, of 15 s, on a development version of 0.5.0.

| Situation | p50 | p99 | Maximum |
| --- | ---: | ---: | ---: |
| `high-rate`: 500 additions a second | 0.16 | 0.75 | 1.24 |
| `partition`: 10% of the agent processes are cut off | 0.14 | 0.57 | 0.57 |
| `leader-killed`, with all members online | 0.15 | 3.41 | 3.83 |

`healthy` has no fault. In `all-at-once`, 1% of the operators are killed, the largest hub cannot write to its disk, the second runs 1 s in 6, and a nightly
run starts, which is timed at 200 healthy agents. 20 refuted contradictions and 5 undecidable graph colourings were saved before,
each with a healthy hub as a member. The stream holds only *unrelated* additions: the owner has no fault and no contradictory or
undecidable change, and the cell fits the faulty operators' committed channels.

Every answer is verified together with those of the neighbours that its change names. The last epoch and `--full-epochs` random
ones are verified at every agent. Faults are repaired at most 15 s after the stream, and `blocked_count` counts the additions that
waited for that. It was 0 in every run.

### Cold solve while members restart

`python -m benchmarks.restarts` solves `medium` on four eight-core machines, while a different member is killed every second. Solves with and
without restarts alternate, and are timed until the last agent's report. These figures are of a development version of 0.4.0 with the previous search.

| Downtime of a member | No restarts, s | With restarts, s |
| --- | --- | --- |
| The start of its process | 8.1, 8.4, 9.0 | 11.3, 10.5, 10.0 |
| 10 s more (`--downtime 10`) | 7.1, 8.7, 7.6 | 22.3, 28.9, 25.4 |

With the longer downtime the leader decides after 9.5 to 16.1 s, and the last report comes from a member that was down then.
On six saturated cores of one machine, a development version of 0.5.0 took 21.5 to 23.6 s without restarts, and 25.8 to 26.4 s with the shorter downtime.

### Simulated network

`python -m benchmarks.scaling --operators N` runs `many-hubs` in the simulator, where each agent has a core of its own and its CPU
time counts. One run of each size, with 2,000 additions at 10 a second.

| Measure | 20,000 | 200,000 |
| --- | ---: | ---: |
| Neighbours of the largest hub | 3,139 | 4,524 |
| Addition, p50 and p99, s | 0.135, 0.437 | 0.135, 0.438 |
| Messages for each addition | 11.5 | 12.3 |
| Cold solve, s | 3.3 | 5.6 |
| Messages for each agent, from its start to the first epoch | 21.3 | 21.2 |

### One agent

`python -m benchmarks.footprint`, 700 operators on loopback, worst of three loaded runs.

| Measure | Result |
| --- | --- |
| Ordinary agent alone, idle, after its metrics were read | 61.9 MiB and 0.07% of a core |
| Once it has needed the SAT solver | 68.8 MiB |
| Each further co-hosted agent | 0.19 MiB |

#### A frame

`python -m benchmarks.frames --operators 400` measures the CPU time that it takes to send and receive 1 kB, without the search. The values of the local search
travel as datagrams, and everything else as reliable frames. These figures are of a development version of 0.7.0. The hardware's limit is 3 to 6 µs.

| Load | Datagram, µs | Reliable frame, µs |
| --- | --- | --- |
| Quiet, six runs | 15 to 20 | |
| Loaded | 33 to 35 | 65 to 84 |
| Loaded, with one agent in each of 24 processes on four cores | 279 | 333 |

[The journal](../decisions/datagrams.md) divides that into its parts.

#### A hub

`python -m benchmarks.hub --processes 20 --load 50000 30` sends 50,000 messages a second from 3,000 neighbours to one hub. In quiet runs of a development version
of 0.7.0, its view was 0.50 to 0.54 s stale at the median. **The 99th percentile was 1.04 to 1.20 s, and the target is 1 s.**

#### Client paths

Median milliseconds at a hub, on loopback, one loaded run on three cores (`python -m benchmarks.client_paths`).

| Path | 500 constraints | 5,000 constraints |
| --- | ---: | ---: |
| Patch | 8.3 | 32 |
| Patch until its epoch | 18 | 48 |
| Document write | 15 | 108 |
| Document read | 2.9 | 15 |
| Assignment read | 7.6 | 13 |
| Long poll | 8.6 | 16 |

In one simultaneous run of both releases at 5,000 constraints, an assignment read took 11.7 ms against 6.6 ms in 0.3.0. Patches and document writes were no slower.

### Not measured since 0.3.0

The journal has [the figures of 0.3.0](../decisions/concurrent-performance.md#figures-of-030) for 1,000 additions a second,
slow changes and retuning. [The run on 999 machines](../decisions/fault-tests.md#030-on-999-machines) is also of 0.3.0.

## Search results

How long the hard workloads of the matrix take. Search describes the algorithm.

### Method

Real processes with the default options, under the reference WAN: 100 ms round trip, 20 ms jitter, 1% loss and 1% reordering.
A time runs until the last agent has the verdict. The matrix verified every answer, except in runs that timed out.

| Rows | Network | Machines | Runs |
| --- | --- | --- | --- |
| Unmarked | 20,000 operators | Four 8-core virtual machines | One, with seed 3. Tuning used seed 1 here, and single towns of seeds 1 to 3. |
| ‡ | 20,000 operators | Four 8-core virtual machines | One or two, with seeds 11 and 12; the worst is given |
| § | 20,000 operators | One 32-core virtual machine | Three, with seeds 11 to 13, alternating with 0.2.0; the worst of each version is given |
| † | The case alone, or among 400 operators | 2 to 8 processes on one machine, mostly shared with other runs | One to three; the worst is given |
| ¶ | 2,000 to 5,000 operators | 4 or 8 processes on a shared machine | One, with seed 41 or 42. Only these, the quick subset and the CPU seconds of a town have this release's weights among the rows of towns and cities. |

The runs are from several revisions shortly before this release, which differ in their ticks, their lanes, min-conflicts and the spaces' share of the CPU.
`shadowing`, `buildings`, `chain-tables`, `chain-corridor` and `ring-duplexers` were kept out of tuning. The public and FCC problems were not.
Misses of the held-out `private-sites`, `city-shadowing` and `city-buildings` led to two changes.
Hard towns differ more than tenfold between seeds, so one run bounds nothing.

```sh
python -m benchmarks.matrix --kinds all --seed 3
python -m benchmarks.matrix --kinds all --report benchmarks/results/matrix.jsonl   # the finished runs, with CPU times
```

### Results

Misses are bold. The first table is of releases up to 0.6.0, which "this release" means there.

| Workload | Limit | Seconds |
| --- | --- | --- |
| Cold `medium`; `tight`; `duplex` § | 1.25 times 0.2.0, which took 4.8; 10.2; 11.4 s | **8.5; 14.4; 22.1** |
| First solve from an on-air plan with conflicts, `disk`, with this release's restarts: seed 32, one run on one 32-core virtual machine | 600 s | 547. All towns but one were solved after about 250. |
| The same before those restarts ‡: `buildings`; `disk` | 600 s | 57; **no verdict** |
| The same before those restarts: `shadowing`; `sectors`; `disk` | 600 s | 50; 192; 540. They retuned 1.2 to 1.5 times a lower bound of the minimum. |
| That network from nothing: `sectors`, `buildings` | 600 s | **No verdict** |
| Ten full towns from nothing: `shadowing` | 600 s | 177 |
| Ten full towns from valid channels, four kinds | 10 s | 5.8 to 6.5, nothing retuned |
| Ten dense cities: `disk` (seed 1); `shadowing` | 600 s | 134; **no verdict** |
| Ten dense cities ‡: `buildings` | 600 s | **No verdict** |
| `geographic`; `very-tight`; `small-operators` ‡ | 600 s | 73; 157; 290. A second `very-tight` was last seen undecided after 272. |
| The slowest of 36 additions to crowded towns: `shadowing`; `buildings`; `sectors` | 600 s, median 10 s | 21; 29; 30. Medians 0.6 to 3.4, and at most 4% over the minimum retuning. |
| The same ‡: `shadowing`; `buildings` | | 105; 24. Medians 6.7 and 1.8. |
| The same, `disk` (seed 1) | | **Stopped after 480, with 3 undecided** |
| `disk` at a fifth of the size ¶: a first solve from an on-air plan; the slowest of six additions | 600 s, median 10 s | 94; 11.5, with a median of **10.1** |
| Twelve additions to `disk` towns among 8,000 operators, seed 31, on 12 shared cores | 600 s, median 10 s | 110, with a median of 10.0 |
| Nine additions to `disk` towns at a quarter of the size ¶ (seed 1) | 600 s | **Stopped after 420, with 2 undecided** |
| One dense city ¶: `shadowing`; `buildings` | 600 s | 275; **stopped undecided after 170** |
| Three channels withdrawn from all operators: `shadowing` ‡; `disk` (seed 1) | 600 s | 297; **13 of 20,000 changes undecided after 480** |
| A forced chain of 100 operators, four kinds | 60 s | 13 to 34, except one `chain-shift` ‡: **67**. Not repeated at this size since chains keep their direction past larger operators. |
| The same among 2,000 operators on 3 processes, since then: seed 41; that `chain-shift` seed | 60 s | 12 to 33; 23, retuning the longer side |
| Odd rings of up to 15 sites † | 60 s | 3.3 to 24 |
| CPU seconds for one town †, seeds 41 to 43 or 44: `buildings`; `sectors`; `shadowing`; `disk` | 150 s | 83; 92; 125; **over 207**. Two of four `disk` towns were stopped after 160 s. With the previous lanes, another took **over 1,187**. |
| More cells than channels, 21 cases † | 60 s | At most 8, except `overfull-plans`: 28 |
| Irregular contradictions of 20 operators as a change †, seed 41: `private-tables`; `private-graph`; `private-sites` | 120 s | 30; 38; 59. Seeds 1 to 3 of `private-sites`: 24 to 42. |
| The five other irregular contradictions † | 120 s | At most 28 |
| A full town with one cell too many †: `disk`; `buildings`; `shadowing`; `sectors` | 600 s | 5.5; 103; 205; 389 |
| `loose`, and `medium` with each of six contradictions | 600 s | 6.5 to 77 |
| 79 public instances † | All but one in 600 s | 72 within 60 s, and 78 within 600 s. le450_5c with 5 colours timed out in one of two runs. |
| Eight FCC problems † | Six in 600 s | Six within 272 s. The one of 952 cells timed out in one of three runs, and one other in its only full run. |
| p99 of ordinary additions beside the additions and chains that finished | 1.5 s | At most 0.51 |
| The same beside a withdrawal; beside a refutation † | 1.5 s | At most **4.1**; at most **2.25** |

Not run: `country-disk`, `country-shadowing`, and the other kinds of towns, cities and withdrawals.

#### First nights

Each row is one `chanmesh run` of 20,000 operators on a quiet 32-core machine, with the development version 50f7d91f of 0.7.0 and a seed that was not tuned on, unless the row says otherwise.
The clock starts at the first save. The targets are 30 s for 99% of the operators and 120 s for all. Each solution was verified, and a run that was stopped was not.

| Workload | Seed | 99% of operators, s | All, s | Retuned cells | CPU s |
| --- | --- | --- | --- | --- | --- |
| `firstnight-sectors`, version 226923e8 | 105, which was tuned on | 16.6 | 57.7 | 874 | 1,257 |
| `firstnight-shadowing` | 9002 | 21.9 | 32.7 | 687 | 777 |
| `firstnight-buildings`, version 06052d83 | 9003 | 24.8 | 45.2 | 701 | 1,050 |
| `firstnight-disk` | 9001 | 14.3 | **Stopped after 360, with 8 undecided** | | 5,521 |

#### From nothing, withdrawals and additions

Each row is one run of 20,000 operators on a quiet 32-core machine, with seed 105 and the named development version of 0.7.0. Each solution was verified.
The limit is 600 s. The target is 120 s, and 60 s for an addition.

| Workload | Version | 99% of operators or changes, s | All, s |
| --- | --- | --- | --- |
| `city-disk` from nothing | 50f7d91f | 119 | **139** |
| `metro-slots` from nothing | aec78cf9 | 76 | 108 |
| `withdrawal-sectors` | f9148daf, with a higher priority for saves | 43 | **156** |
| `additions-sectors` | 226923e8 | | 36 |
| `additions-disk` | aec78cf9 | | **Stopped after about 190, with 14 of 36 undecided** |

#### Hub cells and linked towns

**No solve from nothing of these networks has reached its verdict at 20,000 operators, and none has had the full 600 s.** Development versions of 0.7.0 were stopped on 32 saturated cores.
[The journal](../decisions/soft-boundaries.md) has the traces.

| Workload | Stopped after, s | State |
| --- | --- | --- |
| `hubs-sectors`, two runs | 240, 330 | The search had solved every town, and some had not committed. |
| `linked-sectors` | 300 | About 25 repairs between towns were open. |
| `linked-disk` | 290 | The repairs did not converge: 130 to 155 conflicts remained from 100 s on. |
| `port-copies`, before a fix of ties | 200 | 27 of 30 ports were open. |

#### The quick subset

`python -m benchmarks.matrix --quick --timeout 240 --seed N` on one quiet 32-core virtual machine, with a development version of 0.5.0. The three seeds were not tuned on.

| Case | Limit | Seeds 31, 32 and 33 |
| --- | --- | --- |
| Cold `tight` | 11 s | **15.0, 12.4, 12.8** |
| Cold `duplex` | 15.5 s | **24.4, 17.2, 19.5** |
| `onair-disk` | 600 s | Each stopped undecided after 240 s, before this release's restarts |
| `chain-halves` | 60 s | 40, 40, 19. The longer side moved: 199 cells, where 13 or 14 is a lower bound. |
| `ring_7` | 60 s | 11, 8.9, 15 |
| `overfull-lists`, 30 cells | 60 s | 3.0, 3.8, 2.6 |
| CPU seconds for one `town-disk` | 150 s | 133, **181, over 431** |
| p99 of ordinary additions beside the chain | 1.5 s | 0.45, 0.44, 0.45 |

### Known causes

| Miss | Cause |
| --- | --- |
| Cold solves | A second synced commit at every agent, a slower decision, and narrower nogoods than those of 0.2.0. |
| First solves of `disk` towns | About one town in ten needs several restarts of its lanes. |
| Linked towns and hub cells | The CPU is saturated, so a wave takes seconds, and sending costs two to three times as much as the lanes. Repairs between linked `disk` towns can fail to converge. |
| Withdrawals | Every full town needs a search, and a hub's revision commits only after its hardest town. |
| Additions to `disk` towns | Some are as hard as the whole town, and concurrent attempts share the CPU equally. |
| From nothing | The CPU is saturated, and the hardest town decides the time. |

## Counting

Wall-clock seconds from the request of a cold solve to the audited verdict, on four agent processes under the reference WAN. An 8-core
virtual machine ran four at a time. Each figure is the worst of seeds 11 to 13.

| Input | Seconds |
| --- | ---: |
| 30 cells of one operator | 1.3 |
| 30 cells: `overfull-lists`, `-sites`, `-subset`, `-clique` | 2.9, 3.3, 4.3, 5.1 |
| 30 cells with unequal separations: `overfull-distances` | 6.0 |
| 30 cells under tables: `overfull-blocks` | 8.0 |
| 30 cells on three band plans: `overfull-plans` | 28 |
| 12 operators behind private rules: `private-clique` | 2.6 |

`overfull-plans` needs translated blocks, so it waits until the other searches have taken a cell through its list.

```sh
python -m benchmarks.matrix overfull --kinds all --seed 11 --seed 12 --seed 13 --processes 4
```

## Relays and restarts

All are from one shared 32-core virtual machine, at a load average of 27 to 74.

`python -m benchmarks.nat`: 2,000 operators on 100 processes, with a round trip of 100 ms and 1% loss. Three seeds, measured before release 0.4.0.

| Seconds | All direct | Half without an inbound port |
| --- | --- | --- |
| Cold solve | 2.4-3.1 | 2.2-3.3 |
| Cold solve while the relay is killed (two seeds) | | 3.5-5.6 |
| Addition, p99. Most additions wait for no neighbour. | 0.45-0.46 | 0.44-0.49 |
| Refutation | 3.1-3.8 | 3.6-4.6 |

`python -m benchmarks.recovery`: 20,000 control connections to 10 replicas, without injected delay or neighbours, on release 0.6.0.

| Seconds until | Runs | The first epoch | Every agent has a session |
| --- | --- | --- | --- |
| All replicas and etcd restart | 4 | 3.2-4.5 | 8.8-16.7 |
| The same, with two replicas 5 s early | 3 | 5.9-7.4 | 15.8-19.9 |
| The leader is killed | 2 | 1.4 | 2.4-2.7 |
| The leader's machine stops answering | 2 | 4.6-4.8 | 5.1-6.0 |

Recovery needs spare CPU time. Without it, heartbeats time out at healthy replicas too, and a failover has taken 47 s.

## Failovers

`python -m benchmarks.failover` measures a mixed stream of 40 changes a second on three replicas under the reference WAN. The table has the 99th percentile, in seconds, of
the changes that do not need the failed machine. With 600 operators, each release ran three times, alternately, on three cores of a busy machine. With 20,000, each figure is one fault on 32 quiet cores.

| Fault | 600 operators, release 0.6.0 | 600 operators | 20,000 operators |
| --- | --- | --- | --- |
| None | 1.0-1.2 | 0.7-0.9 | |
| The leader is paused | 5.1-5.5 | 1.7-2.0 | 2.5, 2.7 |
| The leader is killed | 1.1-1.9 | 0.9-1.2 | 1.8 |
| A follower is paused | 3.6-5.3 | 2.1-2.6 | 2.4 |
| A follower is killed | | | 1.2 |
| etcd's leader is paused | 3.1-3.3 | 1.2-2.4 | 1.8 |
| The largest hub is paused | | | 0.6 |
| The largest hub is killed | 0.6-0.8 | 0.6-0.8 | 0.6 |

## Smaller measurements

`python -m benchmarks.rotation --processes 4` rotates 2,000 operators and three replicas in 7.5 s, under ten changes a second and
the reference WAN, on a shared 32-core machine, measured before release 0.3.0. No member went offline. The slowest change took 2.0 s, against 0.8 s before.

On a hub with 50 cells, 5,000 constraints and 3,000 neighbours, the local answer to a patch takes 76 to 122 ms through the client, and
to a whole document 146 to 152 ms. These are the medians of three runs, and the slowest call took 175 ms
(`python -m benchmarks.what_if --repeats 10`, on a 32-core virtual machine at a load average of 40, before release 0.3.0).

These are the times through the client on the hub above, with all processes on two cores of a busy virtual machine (`python -m benchmarks.daily_jobs`, five runs).

| Request | Median | Slowest |
| --- | --- | --- |
| `GET /availability` for a cell with 100 constraints | 9 ms | 12 ms |
| `POST /tables` with 5,000 unchanged rows | 0.56 s | 0.80 s |
| The same with an error in each row | 0.38 s | 0.45 s |
| The same with each row changed, and then its what-if | 1.6 s | 1.8 s |
| A new cell of 5,521 channels with a `max_separation`, a range or a receiver, until its epoch | 24 to 42 ms | 53 ms |
| `GET /export` | 8 ms | 0.61 s |

Reading a hub's 50 cells and 5,000 constraints takes 0.3 s from CSV and 0.9 s from a workbook, and ten times as many take 2.6 s and 8.2 s
(medians of `python -m benchmarks.spreadsheets`, on a busy 32-core virtual machine, before release 0.3.0).

## Fault tests of early 0.7.0

These are of 6baa4a9f, shortly before 0.7.0. Every seed was new and ran once, on five cores of a shared virtual machine.
Nothing after 0.3.0 has run on 1,000 machines, and no fault test of 0.7.0 had more than 100 operators.

| Test | Runs | Failed |
| --- | ---: | ---: |
| `simulate --sweep`: one seed, with all 3,615 sequences of up to three faults | 6,135 | 1 |
| `simulate --faults` | 300 | 0 |
| `simulate --losses` | 300 | 0 |
| `simulate --losses --radios` | 150 | 1 |
| `simulate --held` | 150 | 3 |
| `chaos run --processes 3 --duration 45`, with 30 to 60 operators | 4 | 1 |

The failures with radios and of `chaos run` were one exception in the checker of radios, which is fixed. So are the others.

Earlier commits of the new recovery ran three more seeds of the sweep, of which 9 scripts failed. Three were defects that are
fixed, and six were false reports. They also ran 13 chaos runs with 12 to 100 operators, of which 3 failed with false reports.

### Open findings

Known issues lists every known bug. A script runs with `simulate --script`.

| Promise | Finding | Seen in |
| --- | --- | --- |
| P6 | On 0.6.0, an overloaded cluster of `small-operators` missed the recovery timeout. That run was not repeated. | Chaos seed 15700000012 |

## What the fixes of 0.6.0 cost

- A `medium` run takes 29% more CPU time, 9% more memory and 21% more traffic between agents. Its cold solve takes 39% longer, and a change 2%
  (measurements).
- Above 8,192 channels in a document, or with very large rules, a hard local search is slower: one took 61 s instead of 3 s. The memory check behind 413 asks for more.
- A store that is restored together with the registry is `incomplete` until every member has reported, with its channels, or is revoked. A disk that is lost during the
  upgrade from 0.3.0 or earlier waits until every member has upgraded or is revoked.
- After a restart of everything with a member offline, the restarted agents wait 4 s plus 0.5 ms for each member. A newcomer waits up to 4 s for an incumbent that deferred it.
- Comparing the links of 20,000 members takes 10 MB of traffic, and 0.8 s and 20 MiB at the leader, in each nightly run and failover.
- After a lost store, neighbours' what-ifs that need this agent to search are `undecided` for seven days, and its disclosure counts read "at least".
- Blocked changes of neighbours, and refuted deferred constraints, are searched again about once a minute, which can disclose more channels.
- An undecided search can use 4.5 GiB of an agent's disk while that leaves 512 MiB free. Without such room, a large proof is slowed.
- A refutation outlasts a new band plan while its owners are offline. `lock` is refused while a recovering agent does not know its channels.
- All members' logs together hold 256 MiB. Above that, the largest are dropped, and their members repair their links on returning.
- A catch-up of `watch` skips intermediate changes whose channels or frequencies it cannot confirm, and those from before a revocation or a renumbering.
- After the upgrade and after a lost registry, each link takes one request and reply for the recovery key.
- After a lost registry, a link's repair takes one more round trip. A store that lacks a revision answers 503 until its document is applied.
- After both ends of a link lose their disks, a replacement stops once if the neighbour has a constraint that does not bind.
- After a lost disk and registry, the neighbours are `incomplete` while the replacement is undecided or refuted.
- A search syncs its store before it shows a new channel and, from its second second on, before it sends nogoods. With 100 ms fsyncs, a hard refutation took 2.5 times as long.
- Each group of four or more blocked neighbours takes two more attempts a second: 60 blocked changes took eight times as many. After a coordinator's restart beside an offline member, reads wait up to 4 s.
- An unnoticed snapshot from before a recovery on a lost or copied directory gives lower epoch numbers until a later member connects, unless a member that it names does so within 4 s. 0.5.0 did not.
- A change that is saved without a coordinator is searched only after its return. A peer that cannot be reached is then recognised up to 4 s later.
- The reply to a removal of a shared cell waits up to 3 s for its verdict. After a restore of the registry and an old disk, a deferred acceptance can become a request again.
- The coordinator learns on which links a neighbour accepts terms although nothing of the declarer binds. A member that lost its disk learns up to 256 names of members that have not reported, each with an epoch.
- Each replica rewrites `revisions.json` up to once a second. A link with a withdrawn mirror stays `unverified` until a replacement commits.
- A saturated agent runs about 15 more searches. While memory is short, searches take turns and are repeated.
- A what-if that fits writes one row. A store with over 128 MiB in use reuses its free pages, and does not shrink. A replica's stop can wait 6 s for etcd's compaction.
