# Performance of release 0.2.0

The figures of the serial protocol. Commit a9e4e19 has their raw records and plots in `benchmarks/results`.

Unless a row says otherwise: 20,000 operators, the `medium` [workload](../../docs/benchmarks.md), real processes with TLS and fsync, the
reference WAN (100 ms round trip, 20 ms jitter, 1% loss, 1% reordering), and a verified answer. "One machine" is a 32-core
AMD EPYC virtual machine with 128 GiB and Python 3.11.7, running 30 agent processes. Other jobs used at most 4 of its cores,
except in a run marked *loaded*, where they used 10 to 40. Each figure names its commit. The baseline is c0b1590, and ae2b2c0
is release 0.1.0.

Refutations and public instances are in [the later measurements](../reviews/measurements-before-0.7.0.md).

## Cold solve

From the request until the last agent reports the epoch through its API. One run for each seed, and no seed was used for tuning.
An earlier commit ran alternately on the same files.

```sh
chanmesh generate medium --seed 501 --output scenario.jsonl
chanmesh run scenario.jsonl --output result.jsonl --report report.json \
    --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl
```

| Workload | Seeds | Seconds | Commit | Earlier commit |
| --- | --- | --- | --- | --- |
| loose | 541, 542 | 3.8, 4.4 | 4c5bb17 | |
| medium | 501 to 503 | 4.6, 4.2, 4.3 | 3d80582 | 8.3, 7.3, 7.5 at c0b1590 |
| tight | 501 to 503 | 8.1, 9.5, 9.3 | 3d80582 | 26.9, 17.2, 23.7 at c0b1590 |
| duplex | 551, 552 | 9.9, 8.5 | 11b8600 | |
| small-operators | 511 to 513; 551 | 22.3, 19.6, 16.6; 20.6 | 4c5bb17; 11b8600 | timeout, timeout, 123 at ae2b2c0* |
| very-tight | 511 to 513; 551 | 42.2, 19.6, 20.1; 17.9 | 4c5bb17; 11b8600 | timeout, 133, timeout at ae2b2c0* |
| geographic | 551, 552 | 73, 313 | 11b8600 | |

\* The timeout left about 135 s for the solve. The machine's host was short of CPU during seeds 511 to 513, most of all in the older
commit's runs, so compare messages: 1.4 million against 6.2 million where both finished.

Geographic varies widely. Another seed took 39 s at f891056, and the slow run above sent fewer messages than the fast one. Its cause is not known.

The roofline is the simulated message delays, plus fsyncs, plus the busiest agent's CPU time. It is 3.8 to 4.1 s for loose and 4.3 s
for medium (`python -m benchmarks.suite cold-medium`, 4c5bb17). It is an estimate and not a bound, because it adds times that can overlap.
Most of it is the slowest of several hundred thousand messages under 1% loss. Medium costs 85 CPU seconds. Tight is bound by CPU
for 2.4 s, and then by its rounds of nogoods and the disk. `python -m benchmarks.timeline SCENARIO` shows each interval of a solve.

Simulating the search alone, the textbook variant takes 2.0 to 5.4 times as long on tight, 5.9 to 7.1 times on duplex, and over
10 times on two of three very-tight seeds ([journal](../decisions/search.md)).

### Beside central solvers

Each sees the whole problem and has no network. Seeds 501 to 503 at 3d80582, in the same runs as above, with the six solver runs of
a seed side by side (`python -m benchmarks.central SCENARIO`). Encoding uses one core.

| Solver | Cores | Medium: encode + search s | Search CPU s | Tight: encode + search s | Search CPU s |
| --- | ---: | ---: | ---: | ---: | ---: |
| CaDiCaL | 1 | 4.3-5.1 + 40-53 | 40-53 | 2.3-2.7 + 7.5-8.8 | 7.5-8.8 |
| CP-SAT | 8 | 1.9-2.2 + 38-60 | 236-374 | 2.0-2.2 + 32-38 | 221-274 |
| Min-conflicts in Python, which cannot refute | 1 | 0.2-0.4 + 1.2-2.2 | 1.2-2.2 | 0.2-0.3 + 10-19 | 10-19 |

On 32 cores, chanmesh was 11.8, 9.5 and 13.1 times as fast as the faster complete solver on medium, and 1.4, 1.0 and 1.2 times on
tight. Central min-conflicts beats it on medium.

## Changes

A change's latency runs from its scheduled time until its owner reports an epoch that covers it. Additions arrive open loop
at 10 a second, Zipf-skewed over operators. The floor is five one-way delays, 0.25 s, and attempts are serial.

| Measure | Result | Runs | Commit, command |
| --- | --- | --- | --- |
| 1,000 additions | p50 0.50-0.55 s, p99 1.07-1.50 s, worst 2.0 s | 3, two loaded | 520a907, `changes` |
| 200 additions, beside the baseline | p99 1.04-1.11 s, against 0.97-1.28 s | 3 | 3d80582, `chanmesh run --changes` |
| 1,000 additions at 2,000 operators | p50 0.57-0.65 s, p99 1.17-1.29 s | 3, loaded | a565824 to f589415, `changes-small` |
| Burst of 300 withdrawals in a second | all decided in 3.6-4.5 s | 3, two loaded | 520a907, `changes` |
| Odd cycle over 9 operators | refuted in 2.3-2.6 s, solved 0.3 s after its retraction | 3, two loaded | 520a907, `changes` |
| Nightly run with no change | 1.9-2.4 s, nothing retuned | 4 | 4c5bb17, `cold-loose` and `cold-medium` |
| Cells retuned by 60 changes, tight, 2,000 operators | 13, 42 and 21, where CP-SAT's minima are 12, 28 and 20. Of 24 simulated streams, one exceeded twice the minimum (2.14). | 3 | f891056, `retuning --changes 60`, seeds 71 to 73 |
| Largest hub down for 3.4 s in a tight cold solve | median 3.0 s longer, with 10% more nogoods (worst 4.6 s and 14%) | 5, loaded | b4b6b35 and 97c8d70, `hub-kill` |
| Leader killed at 100 changes a second | epochs resume in 7.0-7.9 s | 3, loaded | between 79f5af7 and e519bd3, `python -m benchmarks.failover kill-leader --rate 100` |

A bare name is a benchmark of `python -m benchmarks.suite NAME`. `benchmarks/results/suite.jsonl` has their raw records, except
for the retuning row.

## Separate machines

One-core machines, ten coordinators on three etcd members, and the WAN injected below TCP. One run of each, with
`python -m benchmarks.machines` ([method](../../docs/benchmarks.md#separate-machines)). Processors differed by up to a factor of two, and traffic crossed
tunnels that use the machines' own cores. A further machine ran the clients.

| With a process and connections for each agent | 32 machines, 640 agents, f891056 | 999 machines, 20,000 agents, 3f89996 |
| --- | ---: | ---: |
| Connection set-up | 1.7 s | at most 33 s |
| Cold solve | 2.2 s | 8.0 s |
| Total from cold processes | 28 s | 177 s |
| Nightly run | 1.1 s | 4.7 s |
| Additions, p50 and p99 | 0.47 s, 1.14 s | 1.15 s, 2.43 s |
| Burst; refutation | 2.7 s; 2.9 s | 7.4 s; 3.3 s |
| CPU seconds for each machine, median and worst | 16, 23 | 25, 41 |
| MiB for each machine, median and worst | 1,162, 1,171 | 1,218, 1,226 |
| Power loss and partitions under load | no violation in 1,812 writes and 79,978 reads | no violation in 2,059 writes and 122,975 reads |

On 999 machines, additions take twice as long as on one, and only part of that is explained. One of the 1,000 took 62 s, most likely
because its HTTP request stalled. Under the faults, which included a power loss of all coordinators, the slowest change took 200 s.
[The journal](../decisions/scale.md) has these runs and those on 200 and 500 machines.

### 200,000 operators

113 machines with one agent process each, at 36e880b. One run of each.

| | Loose, 20,000 | Loose, 200,000 | Medium, 20,000 | Medium, 200,000 |
| --- | ---: | ---: | ---: | ---: |
| Cold solve, s | 4.2 | 49 | 4.4 | 316 |
| Messages for each agent | 12.0 | 15.3 | 14.3 | 287 |
| CPU ms for each agent | 5.5 | 8.5 | 6.4 | 72 |
| Nightly run, s | 1.8 | 22 | 2.0 | 42 |

The generator's hubs grow with the network, to 20,500 neighbours on 50 cells, so medium is a harder problem at 200,000. Changes and
faults were not tested at this size.

## One agent

| Measure | Result | Commit, command |
| --- | --- | --- |
| Start-up of 20,000 agents on one machine | 24-43 s | 3d80582 to 11b8600, `chanmesh run` |
| Ordinary agent alone | 57.8 MiB and 0.06% of a core when idle; 65.6 MiB once it needs the SAT solver | 7aaa781, `python -m benchmarks.footprint` |
| Each further co-hosted agent | 0.25 MiB | 0fa74e6, the same |
| Stores over 10,000 epochs, 20 operators | registry flat at 4 MiB; a store grows until it holds 1,000 results, here 1 MiB | 9a95d4b, `storage` |

### Hub

One core, 3,000 TLS connections, 50,000 messages a second offered for 60 s, of which 1% are nogoods, and no injected delay
(`python -m benchmarks.hub --load 50000 60 --nogood-fraction 0.01`). Worst of three runs, alternating with ae2b2c0. The machine's host was
short of CPU in one run of each.

| Measure | d3fa436 | ae2b2c0 |
| --- | --- | --- |
| View staleness, p99 and worst | 0.82 s, 1.36 s | 2.8 s, 3.8 s |
| Memory; no frame was dropped | 266 MiB | 232 MiB |
| API p99, by epoch number and for the latest epoch | 41 ms, 124 ms | 279 ms, 487 ms |
| Restart until it votes on all links | 7.3 s | 25 s |

The best run of ae2b2c0 matched d3fa436 in staleness and API latency, so only the faster restart is established. Values coalesce and nogoods do
not, so the hub saturates at 3,000 to 4,000 nogoods a second (one loaded run, 1d4ae31).

### Client paths

Median milliseconds over 20 requests on loopback, loaded machine, commit 0fa74e6 (`python -m benchmarks.client_paths`).

| Path | 500 constraints | 5,000 constraints |
| --- | ---: | ---: |
| Patch | 5.0 | 20 |
| Patch until its epoch | 16 | 35 |
| Document write | 8.8 | 103 |
| Document read | 1.7 | 14 |
| Assignment read | 1.9 | 2.2 |
| Long poll | 10 | 14 |

`chanmesh verify` takes 1.1 CPU seconds for 2,000 operators, 6.1 for 20,000 and 55 for 200,000. `chanmesh import` takes 0.4
for 6,600 edges and 1.9 for ten times as many.
