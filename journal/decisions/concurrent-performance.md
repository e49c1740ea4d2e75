# The cost of the concurrent protocol

**Problem.** At 20,000 operators and 500 additions a second, the first concurrent core had a p99 of 12 s on a loaded machine. The
largest hub saves 47 times a second, one save after the other, so it falls behind once a save takes 21 ms. The core was also
larger than that of a9e4e19, whose figures are in [performance-0.2.0.md](../reviews/performance-0.2.0.md).

A quiet run has 30 agent processes on a 32-core machine with no other job. A loaded run of 0.3.0 has 20, and a load average of 10 to 65.

## A save at the hub

Sampled with `py-spy record --nonblocking --gil` over 20 s at 500 additions a second, loaded, before and after e14743e. The hub made 894
saves. The changes landed together, so each row is that function's samples and not a run of its own.

| Work | ms a save, before | After | Change |
| --- | ---: | ---: | --- |
| Consent check | 3.1 | 0.2 | It derives from the core's declaration index, instead of filtering both documents. |
| Declaration index | 0.2 | 0.8 | It is now built for each save, and not only for each attempt. It shares unchanged parts with its base. |
| Finding changed names, within the other rows too | 1.1 | under 0.2 | `DerivedDict` remembers the keys that its last 256 generations changed. |
| Applying the patch | 1.4 | 0.5 | Large sections keep their JSON size and the cells that they name. |
| Encoding rows | 0.6 | under 0.2 | A revision is stored as a delta against a snapshot. |
| The whole process | 12.8 | 8.6 | |

A save still copies one dict for each patched section, so it is not strictly independent of the degree. The rest is flat: two HTTP requests,
a commit, and the neighbours' link updates.

Deltas are cumulative against the snapshot. A chain would write less, but loading it builds every intermediate document, and
pruning must keep its links. A snapshot is written when a delta exceeds four times the square root of the entry count.

**Wrong guesses and failures.**

- The search's `set_document` and first decision were suspected, and were under 3% of the hub's samples.
- The other agents' CPU time did not fall: about 125 s for the stream before and 130 s after.
- The two profiled runs had a p99 of 2.2 s before and 6.2 s after. In the second, every operator was equally late and the
  client held its GIL for 87% of the time, so the load generator was the limit. `benchmarks/load.py` now uses a process for each 250
  changes a second. The code before e14743e was never run with it on a quiet machine, so **the gain in latency from e14743e alone is not known**.
- msgspec omits an empty default only if it is a plain dict. An empty `DerivedDict` failed 23 of 300 fault seeds on P4's comparison.
- A patch of 5,000 constraints in `benchmarks.client_paths` still takes 21 to 23 ms, as at a9e4e19. It was not profiled.

## Isolation runs

Cells are p50, p99 and maximum in seconds.

| Situation | Commit, machine | Runs |
| --- | --- | --- |
| `healthy` | b806f6c, quiet, seeds 611 to 613 | 0.14, 0.45, 1.03; 0.14, 0.44, 0.46; 0.14, 0.45, 0.56 |
| `hub-killed` | the same | 0.14, 0.44, 0.46; 0.14, 0.47, 0.51; 0.14, 0.44, 0.50 |
| `high-rate` | the same | 0.15, 0.89, 1.68; 0.15, 0.90, 2.24; 0.16, 0.89, 1.48 |
| `all-at-once` | the same | 0.26, 1.12, 1.53; 0.21, 1.00, 1.17; 0.25, 1.07, 1.23. Nightly runs: 5.0, 4.5, 3.9 |
| 1,000 a second | 28702df, quiet | 0.22, 2.30, 2.73. The run's timeout ended its verification. |
| `partition` | 28702df, quiet; 8879d35, loaded, twice; 2022c8e, loaded | 0.14, 0.44, 0.45; 0.14, 0.44, 0.45; 0.17, 0.55, 15.5\*; 0.16, 0.54, 1.04 |
| `leader-killed` | 28702df, quiet; 8879d35, loaded, twice | 0.15, 2.40, 2.41; 0.15, 2.13, 2.31; 0.15, 2.91, 3.11 |
| `long-change`, 370 operators: alone, beside, additions' p99 | 8879d35, loaded | 113, 100, 0.54; 108, 100, 7.5\* |
| `long-change`, 250 operators | b806f6c, loaded, three times; 2022c8e, loaded | 76, 70, 6.8\*; 74, 67, 0.53; 74, 70, 0.85; 75, 66, 0.54 |
| `busy-hub`: the slowest of 60 saves | 8879d35 and b806f6c, loaded | 3.2, 3.6, 3.1, 3.2, 3.2 |

\* These three used seed 612 and overlapped, at a load average above 60. The cold solve before the partition took 22.6 s. The last run of
each row repeats that seed. Overload is the likely cause, but it is not proved.

The long change always runs alone first, which may be why it is faster beside the additions. The four quiet situations of a seed shared
a cluster. Each of those three commands printed all its reports, and was ended by its timeout of 335 s before it had exited.

## Memory of an idle agent

| Version | MiB |
| --- | ---: |
| a9e4e19, which imported aiohttp without its client | 57.7 |
| 28702df | 63.7 |
| With `SSL_CERT_FILE` empty, and the what-if, notation, OpenAPI, backup, counting, spaces and difflib modules imported on demand | 61.0 |
| And tomllib | 60.9 |

1.9 of those 2.7 MiB are on the C heap, where aiohttp loads the system's certificates twice. **The budget of 60 MiB is missed.** The figure includes 1.1 MiB
for prometheus_client, because the launcher reads the metrics. A garbage collection after the imports frees only 20 KiB.

## Cold solve

**It is 12 to 30% slower than at a9e4e19, and that was not fixed.** 2022c8e took 6.2, 5.0 and 6.1 s against 5.3, 4.4 and 4.7 s.
28702df took 7.5 s against 5.4 s, on another seed.

- A fifth of the leader's time went to statuses, each of which lists all 20,000 pending first revisions. The launcher asked for one twice a
  second. It now waits for the epoch unless it shows progress, and the leader no longer builds one to record decisions. The launcher of a9e4e19 still polls.
- In the simulator, with equal message counts, an agent takes 4.2 ms of CPU against 3.5 ms, and peaks at 81 KiB against 63 KiB. The profile is flat.
  Both come from the state of each link in an attempt: a tentative link, a session, a stream, and values as dicts instead of tuples.
- Not tried: values as tuples on full links, installing a link in the search only once its declaration has arrived (3%), and
  skipping the reporter in steps that have only frames (4%).
- Start-up is 14 to 42% slower, and the agents use 50 to 58 CPU seconds around a nightly run against 24 to 40. Neither was explained.
- `loose` and `tight` were not compared.

## Retuning

Three real-process streams retuned 9, 29 and 55 cells at 28702df, with minima of 9, 21 and 27. At a9e4e19 they retuned 12, 12 and 41, with
minima of 12, 11 and 24. That suggested a regression, but 24 simulated streams (`tight`, 2,000 operators, 100 mixed changes, seeds 701 to 724)
show none: 8879d35 retuned 315 cells against 433, more in 10 streams and fewer in 12, with medians of 11.5 and 10.

## Figures of 0.3.0

These are the tables that 0.3.0 published.

### Additions while something is wrong

```sh
python -m benchmarks.isolation [SITUATION...] --duration 25 --full-epochs 0 --seed 611
```

Cell additions arrive open loop on the `many-hubs` [workload](../../docs/benchmarks.md). They are Zipf-skewed, so the largest hub makes 9% of
them. Latency runs from an addition's scheduled time until its owner reports a solved epoch that covers it. The floor is two
one-way delays, 0.1 s, and a lost segment adds 0.3 s. Each figure is the worst of three or four runs, with streams of 12 to 30 s.

| Situation | From 2 s into the stream | p50 s | p99 s | Maximum s | Runs |
| --- | --- | ---: | ---: | ---: | --- |
| `healthy` | No fault, at 10 additions a second | 0.14 | 0.45 | 1.03 | quiet |
| `high-rate` | No fault, at 500 a second | 0.16 | 0.90 | 2.24 | quiet |
| `all-at-once` | See [the method](../../docs/performance.md). Its nightly run took 5.0 s. | 0.26 | 1.12 | 1.53 | quiet |
| `hub-killed` | The largest hub is down | 0.14 | 0.47 | 0.51 | quiet |
| `partition` | 10% of the agent processes are cut off | 0.17 | 0.55 | 15.5 | one quiet, three loaded |
| `leader-killed` | The leader of three coordinators is down | 0.15 | 2.91 | 3.11 | one quiet, two loaded |

The 15.5 s occurred on an overloaded machine, and its cause is not known. The other three `partition` runs, one with the same seed,
stayed below 1.1 s.

**Saturation** begins near 1,000 additions a second, with a p50 of 0.22 s and a p99 of 2.3 s (`high-rate --rate 1000`, one quiet
run of 15 s, whose verification was cut short). At 500 a second the leader uses 0.8 cores, the largest hub 0.3, and all agents
together 13 ms for each addition.

#### Slow changes beside 100 additions a second

Loaded runs, three seeds.

| Situation | Change | Result |
| --- | --- | --- |
| `long-change` | It retunes a chain of 250 operators that includes the ten busiest. | 74-76 s alone, and then 66-70 s beside the additions |
| `busy-hub` | The largest hub saves twice a second, and each save retunes a chain of 8 operators. | All 60 saves commit, with a p50 of 2.2 s and a maximum of 3.6 s |

Both changes are bound by round trips and not by CPU time. The additions' p99 stayed below 0.9 s, except in two `long-change`
runs on an overloaded machine, where it was 7 to 7.5 s.

#### Other changes

| Measure, at 2,000 operators, loaded | Result | Command |
| --- | --- | --- |
| Burst of 300 withdrawals in a second | all decided in 1.4-1.7 s | `python -m benchmarks.suite changes-small` |
| Odd cycle over 9 operators | refuted in 2.3-2.9 s, solved 0.15 s after its retraction | the same |
| Cells retuned by 60 changes, `tight` | 9, 29 and 55, where CP-SAT's minima are 9, 21 and 27 | `python -m benchmarks.suite retuning --changes 60` |

### Cold solve and nightly run

From the request until the last agent reports the epoch through its API. `medium`, quiet, seeds 621 to 623, alternating with
release 0.2.0. `python -m benchmarks.suite cold-medium changes` measures the same phases.

| Measure | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| Cold solve, s | 6.2, 5.0, 6.1 | 5.3, 4.4, 4.7 |
| Its agents' CPU s | 113, 106, 119 | 102, 75, 83 |
| Nightly run with no change, s. It retunes nothing. | 2.4, 2.4, 2.6 | 2.7, 2.3, 3.6 |
| 100 additions, worst p50 and p99, s | 0.14, 0.44 | 0.67, 1.05 |
| Start-up of all agents, s | 35, 30, 41 | 29, 26, 29 |
| Peak memory of all processes, GiB | 5.9 | 5.5 |

The machine's host was short of CPU during the third pair.

### 200,000 operators

`python -m benchmarks.scaling --operators N` runs `many-hubs` in the simulator, where each agent has a core of its own and its CPU
time counts. One run of each size, with 2,000 additions at 10 a second.

| Measure | 20,000 | 200,000 |
| --- | ---: | ---: |
| Neighbours of the largest hub | 3,160 | 4,472 |
| Addition, p50 and p99, s | 0.135, 0.436 | 0.136, 0.437 |
| Messages for each addition | 11.6 | 12.2 |
| Cold solve, s | 3.8 | 7.1 |
| Messages for each agent, from its start to the first epoch | 18.6 | 19.7 |

### One agent

`python -m benchmarks.footprint`, worst of three runs.

| Measure | Result |
| --- | --- |
| Ordinary agent alone, idle, after its metrics were read | 61.1 MiB and 0.06% of a core |
| Once it has needed the SAT solver | 66.2 MiB |
| Each further co-hosted agent | 0.18 MiB |

#### Hub

One core, 3,000 TLS connections, 50,000 messages a second offered for 30 s, of which 1% are nogoods, and no injected delay
(`python -m benchmarks.hub --load 50000 30 --nogood-fraction 0.01`). Three loaded runs. In the third, the senders reached only 46,000 a second.

| Measure | Result |
| --- | --- |
| View staleness, p99, s | 1.2, 1.2, 3.6 |
| Memory. No frame was dropped. | 247 MiB |
| API p99 for the latest epoch, ms | 200, 160, 430 |
| Restart until it votes on all links, s | 8.6, 8.0, 12.1 |

#### Client paths

Median milliseconds on loopback, one loaded run (`python -m benchmarks.client_paths`).

| Path | 500 constraints | 5,000 constraints |
| --- | ---: | ---: |
| Patch | 5.1 | 23 |
| Patch until its epoch | 11 | 33 |
| Document write | 8.3 | 88 |
| Document read | 1.4 | 12 |
| Assignment read | 2.1 | 2.6 |
| Long poll | 5.1 | 10 |

## Runs of 0.4.0

`python -m benchmarks.isolation healthy all-at-once --duration 15 --full-epochs 0 --seed 712`, quiet, in this order. Latencies are p50, p99 and maximum in seconds.
12c98d1 is 0.3.0. No addition was blocked, and every run verified its answers. CPU wait is the time that the virtual CPUs waited for their host.

| Commit | First solve | `healthy` | Its agents' CPU s | `all-at-once` | Nightly run | CPU wait, s |
| --- | ---: | --- | ---: | --- | ---: | ---: |
| 12c98d1 | 5.64 | 0.138, 0.432, 0.443 | 23.0 | 0.219, 1.077, 1.088 | 4.40 | 4.6 |
| e7295c5 | 6.12 | 0.139, 0.666, 0.703 | 4.4 | 0.162, 0.578, 0.613 | 3.47 | 14.1 |
| 12c98d1 | 4.91 | 0.137, 0.434, 0.435 | 20.4 | 0.217, 0.982, 1.135 | 3.82 | 3.0 |
| e7295c5 | 6.52 | 0.142, 0.448, 0.737 | 9.5 | 0.165, 0.633, 1.027 | 3.60 | 5.6 |
| 12c98d1 | 5.88 | 0.141, 0.437, 0.440 | 24.8 | 0.212, 1.074, 1.149 | 4.10 | 36.1 |
| e7295c5 | 6.28 | 0.142, 0.441, 0.447 | 10.5 | 0.163, 0.865, 0.931 | 4.22 | 6.6 |

**The first solve is slower in every pair**, by 11% at the median. Each agent now syncs an epoch before it answers. That commit's cost was not measured
alone. It may also explain the lower CPU time during the stream, which no longer includes the first epoch's delayed commits.
**The `healthy` tail is higher in two runs.** 0.7 s fits two lost segments, but that was not traced.

An earlier alternating quiet series, `healthy --duration 20 --seed 711`, ran at 091fb3a, before the new search was merged.

| Version | p50 and p99, s | First solve, s |
| --- | --- | --- |
| 0.4.0 in development | 0.140, 0.436; 0.140, 0.435; 0.139, 0.445 | 6.9, 6.5, 6.6 |
| 12c98d1 | 0.139, 0.447; 0.139, 0.434; 0.140, 0.468 | 6.0, 5.1, 5.1 |

These ran at 9e9314c, on three cores of a machine with a load average of 6 to 23:

| Benchmark | Result |
| --- | --- |
| `footprint`, three runs | Alone 61.9, 61.8, 61.9 MiB and 0.067, 0.049, 0.058% of a core. With the solver 68.8, 68.7, 68.8 MiB. Co-hosted 0.186 MiB each time. 0.3.0 had 61.1 and 66.2 MiB, and **the budget of 60 MiB is still missed**. |
| `scaling --operators 20000` | Cold solve 3.26 s and 18.75 messages for each agent. Additions 0.136, 0.436, 0.728 s, and 11.65 messages each. |
| `client_paths`, ms at 500 and 5,000 constraints | Patch 8.3, 32; until its epoch 18, 48; document write 15, 108; document read 2.9, 15; assignment read 7.6, 13; long poll 8.6, 16. All are slower than the figures of 0.3.0, which had another load. |

`client_paths` then ran once for 12c98d1 and for 4d6703a at the same time, on two cores each. At 5,000 constraints, a patch took 38 and 29 ms, and a document
write 130 and 103 ms. **An assignment read regressed**, from 6.6 to 11.7 ms, and from 2.1 to 7.6 ms by epoch. It now grows with the document. It was not profiled.

The restart runs are in [cold-solves.md](cold-solves.md), and the frame runs in [frames.md](frames.md).

## Runs of 0.5.0

`python -m benchmarks.isolation healthy all-at-once --duration 25 --full-epochs 0`, quiet, in this order. Latencies are p50, p99 and maximum in seconds.
No addition was blocked, and every run verified its answers.

| Commit | Seed | First solve | `healthy` | `all-at-once` | Nightly run | CPU wait, s |
| --- | --- | ---: | --- | --- | ---: | ---: |
| 12c98d1 | 911 | 5.87 | 0.138, 0.441, 0.703 | 0.256, 0.975, 1.063 | 4.10 | 17 |
| d46aee8 | 911 | 6.25 | 0.139, 0.440, 0.475 | 0.167, 1.262, 1.758 | 4.00 | 12 |
| 12c98d1 | 912 | 5.82 | 0.138, 0.447, 1.028 | 0.241, 0.955, 1.351 | 3.65 | 22 |
| d46aee8 | 912 | 6.17 | 0.139, 0.453, 1.044 | 0.180, 1.862, 1.893 | 3.87 | 21 |
| 12c98d1 | 913 | 5.74 | 0.137, 0.449, 0.664 | 0.265, 0.965, 1.166 | 3.69 | 7 |
| d46aee8 | 913 | 8.35 | 0.142, 0.444, 0.737 | 0.172, 1.451, 1.768 | 3.49 | 106 |

**The tail of `all-at-once` is worse in every pair, and once above 1.5 s.** The first guess was the [shorter tick](on-air-towns.md#the-tick). Two runs of seed 912 on
another quiet machine do not support it: ab3a34d, before that change, had a p99 of 1.57 s, and 26ad917, which still has version 0.4.0, had 1.65 s. The lower figures of 0.4.0 above are
from one other seed and a shorter stream. The cause is open.

Single runs at 5acc621, with seed 902 and streams of 15 s:

| Situation | Latencies |
| --- | --- |
| `healthy` | 0.142, 0.440, 0.550 |
| `high-rate` | 0.156, 0.751, 1.244 |
| `all-at-once` | 0.171, 1.143, 1.188 |
| `partition` | 0.141, 0.566, 0.572 |
| `leader-killed` | 0.153, 3.411, 3.831 |
