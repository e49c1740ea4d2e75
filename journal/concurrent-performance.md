# The cost of the concurrent protocol

**Problem.** At 20,000 operators and 500 additions a second, the first concurrent core had a p99 of 12 s on a loaded machine. The
largest hub saves 47 times a second, one save after the other, so it falls behind once a save takes 21 ms. The core was also
larger than that of a9e4e19, whose figures are in [performance-0.2.0.md](performance-0.2.0.md).

"Quiet" and "loaded" are defined in [docs/performance.md](../docs/performance.md).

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
