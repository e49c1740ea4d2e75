# The acceptance matrix

## Problem

0.3.0 made easy cold solves slower than 0.2.0, and had no verdict on a realistic first night, on additions to crowded towns, on a band's
withdrawal and on long microwave chains. All of it was found after the release. The benchmarks that covered hard searches ran in the
simulator, one region at a time, and no generator produced those networks. The generators here were written without reading the search.

## The runner

| option | result |
| --- | --- |
| Extend the simulator's benchmarks (`real_data`, `contradictions`) | Rejected, and they are deleted. The limits are stated for real processes, where agents compete for CPU. |
| `cluster prepare`, copy, `cluster up` and `cluster drive` for each run | Rejected untried: four remote steps for each of several hundred runs, and `drive` keeps nothing of a run that times out. |
| The same command on every host; the first serves bundles and the end of each run | Chosen. It uses the provisioning of `cluster prepare`. At 20,000 operators on four 8-core hosts, start-up took 33.9 s with the stores on disk, and 24.7 s in memory (one run each, on different networks). |

`--source` takes only agents and coordinator from another checkout, so that versions alternate under one driver. Wrong guess: that this reaches
back to 0.2.0. Its coordinator refused `--replica-port`, and without that, start-up never finished. The new request signatures then cut off
0.3.0 too. The 0.2.0 baseline was measured with `hosts.py` on top of 0.2.0's own launcher, generators and verifier.

A withdrawal at 0.3.0 that timed out was still being verified two minutes later: it had 2,400 epochs, to be read from agents that were
still searching. A run without a verdict is a miss anyway, so its verification now ends after 60 s, and the table says so.

## Generators

- **On-air plans.** Moving random cells of a solution gives conflicts that moving them back repairs. So the full towns also hold late cells that went on
  the air without a free channel, and need a chain of retunings.
- **Withdrawal.** Taking three channels from towns that are already full refutes most changes, and which ones depends on their order, so no verdict
  is known. The towns are instead grown full without the three channels, which are then added. A random walk makes the plan in force unrelated to the known solution.
- **Corridor.** The first version was sized for 85% of a full town's density and stopped at a city's rejection rate. It reached only 752 to
  1,097 of 1,500 cells (four models, three seeds). At 50% it reaches 1,500, in under 20 s.
- **Chains.** The shorter side is drawn at random to be the initiator's or the other one. A test confirms with CP-SAT that it is the least retuning.
- **Held out.** Two of four propagation models, two of four chains, one of two rings. `cold`, the planted kinds and the public instances were used in earlier
  tuning, so they have no held-out half.

## The least retuning

CP-SAT gets 20 s for each region. For 36 additions that proved every town in 7 of 12 runs (never for `disk`), with totals of 57 to 214 cells. For an
on-air plan it never proved all, and in 10 of 12 runs it returned a bound of 0 for the rural network, which has over 400 conflicts that share no cell. So the
bound is now at least the count of such conflicts. Where the table says "at least", a missed retuning aim may be the bound's fault.

## Baselines

Cold solves of 20,000 operators on the same four 8-core virtual machines, under the reference WAN, one run each, not alternated. Every solution was verified.

| kind, seed | 0.2.0 (a9e4e19) | 0.3.0 (12c98d1) |
| --- | --- | --- |
| `medium`, 1 | 5.6 s | 7.7 s |
| `medium`, 2 | 6.4 s | |
| `tight`, 1 | 8.8 s | 15.2 s |
| `duplex`, 1 | 12.4 s | no verdict in 30 s |

The stores were on disk, except for the last two runs of 0.3.0. The musts are 1.25 times the figures of seed 1, which is strict for a worst of three seeds.
On four other such machines, `withdrawal-disk` at 0.3.0 had decided 19,803 of 20,000 changes 30 s after the last one, with a p99 of 1.76 s for ordinary additions.

## The quick subset before 0.5.0

Seeds 31 to 33 at 55f8054, on a quiet 32-core machine. [The results](../reviews/measurements-before-0.7.0.md#the-quick-subset) have the figures. With a timeout of 240 s
a run takes 12 to 14 minutes, because `onair-disk` uses all of it. At the timeouts 101, 555 and 580 agents were still searching.

`town-disk` alternated with 0.4.0, whose timeout was 120 s. The corrected lanes won once and lost once, and the third seed is not comparable, so this shows no gain for this kind.

| Seed | 0.4.0, CPU s | 55f8054, CPU s |
| --- | --- | --- |
| 31 | Over 242 | 133 |
| 32 | Over 179 | 181 |
| 33 | 83 | Over 431 |

Two changes followed this run: a full region hands over only a far better lane, and the later counting of cold solves was reverted.
