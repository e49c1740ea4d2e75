# Baseline

Commit **c0b1590** is the first that runs the main job at the target size: it solves the 20,000-operator medium and
tight workloads on real processes, decides changes and refutations on the running network, and decides the five public
instances. The demo, the simulator's seed runs and the locked dependencies landed in the following 15 minutes.

Every run below used an export of that commit, the reference WAN (100 ms round trip, 20 ms jitter, 1% loss, 1%
reordering), TLS and fsync, and Python 3.11.7 on a 32-core AMD EPYC virtual machine. Each is one run. **Other jobs kept
10 to 20 of the cores busy**, so the CPU-bound times are pessimistic. Every result was accepted by the verifier.

| Workload, seed 1 | Start-up s | Cold solve s | Messages | Nogoods | Votes | Agent CPU in the solve | Peak memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| medium, 20,000 | 43.5 | 27.7 | 1,385,250 | 7,772 | 163,699 | 518 s (leader 14 s, largest hub 5.7 s) | 7.4 GiB |
| tight, 20,000 | 44.3 | 24.3 | 1,338,602 | 44,642 | 125,103 | not separated (1,087 s with start-up) | 7.9 GiB |

The roofline of the medium solve was 9.0 s: 3.3 s of network, 0.002 s of fsync and 5.7 s of the hub's CPU. The real limit
was total CPU: every agent process was busy for 17 s. A nightly run with no change took 2.6 s and retuned nothing.

| On the running medium network | Result |
| --- | --- |
| 300 cell additions at 10 a second | p50 0.60 s, **p99 22.2 s** |
| Burst of 300 withdrawals in a second | **55.0 s** |
| Odd cycle over 9 operators, two hubs among them | refuted in 5.9 s; solved again 0.25 s after the retraction |

All additions but one batch took at most 1.4 s. That one spread over the whole network: 19,360 agents joined and 17,254
existing cells were retuned. The burst retuned 34,172.

| Public instance, 3 processes | Operators | Verdict | Seconds |
| --- | --- | --- | --- |
| CELAR scen01 | 219 | solved | 1.34 |
| CELAR scen02 | 44 | solved | 0.90 |
| CELAR scen04 | 188 | solved | 1.87 |
| RLFAP 2-f24 | 44 | solved | 1.61 |
| RLFAP 7-w1-f5 | 134 | unsatisfiable | 2.35 |

Commands: `python -m benchmarks.suite cold-medium --seed 1`, `python -m benchmarks.suite changes --seed 1 --changes 300`,
and `chanmesh run SCENARIO --output RESULT --report REPORT` with the four WAN options, then `chanmesh verify`.

The generator was recalibrated after this commit (cell counts now follow the degree). To compare a later commit with this
one, generate the scenario with the later commit and pass the same file to both commits' `chanmesh run`.

## Compared with later commits

Alternating runs on an idle machine, on the recalibrated generator's files. There the baseline solved medium in 7.4 to 8.3 s, so
the 27.7 s above came from the load and the older generator. Later commits gained clearly on tight (16.0 to 21.8 s before, 10.8 to
12.5 s at 0dfc7b1) and not reliably on medium (6.2, 6.9 and 14.5 s at a2056b6) or on additions.

Four hub-kill runs at 97c8d70 were started two at a time on one machine with a 200 s limit. The first two timed out at a load
average of 200, and the others were stopped. The figures come from running the same seeds one at a time with the usual 400 s.

At 3d80582, on new seeds and alternating on an idle machine, medium took 4.2 to 4.6 s against the baseline's 7.3 to 8.3 s, and tight
8.1 to 9.5 s against 17.2 to 26.9 s. Additions and start-up did not change. The 14.5 s run did not recur, and its cause was never proved
([host-cost.md](../decisions/host-cost.md)).
