# Where a slow addition spends its time

Status: traced, and nothing was changed. `additions-disk` misses its target of 60 s, and 600 s is not certain. Each remedy gains nothing, slows refutations, or risks more retuned cells.

This continues [mobile-conflicts](mobile-conflicts.md) and [idle-spaces](idle-spaces.md). "Real" runs have the reference WAN, on a shared machine, and log the root's plan in each wave. Their solutions were verified.
"Lanes" runs use `benchmarks.lanes`, with the channels on the air and waves of 8 ticks. Each figure is one run of 4359e84d.

## Problem

With 4,000 operators and seed 1, three of nine changes had no verdict after 300 s, although the lanes alone solve a typical full town in about 500 ticks, or 45 s.

## The trace

That input ran twice on real processes. Run A had five cores, and was stopped 240 s after its launch with six of nine changes decided. Run B had six cores, and decided all nine: the median in 12 s, and the slowest in 188 s.

**The three slowest changes are all in town 2.** The other towns' regions mostly ended within 8 s. One took 51 s in run A, where it shared the CPU with town 2, and 24 s in run B.

| Town 2, seconds from its region's 30th cell | Run A | Run B |
| --- | --- | --- |
| The first addition's own attempt, whose lanes and weights are then discarded | 15 | 17 |
| The shared search until its restart, after 110 waves | 105 | 116 |
| The part of that in which the spaces had priority | 14 | 11 |
| After the restart | Over 50 | 43 |
| The improvement and the handover | | 6 |

The shared search had 8,192 lanes and a tick of 0.09 s for most of that time, so it ran as planned. In run A, the first addition got no turn within 155 s.
Run B ended with 85 cells of the town retuned. For its first two additions, CP-SAT proved a minimum of 62.

The simulator, with the same towns among 600 operators, took 34 s and 36 waves for one addition to town 2, with wide lanes throughout. It charges no CPU time, so it hides the second cause below. That run was stopped before the town's second addition was decided.

## First cause: the solution is far from the channels on the air

Lanes, on 14 towns with all three additions: twelve of seed 301, and towns 0 and 2 of seed 1. Twelve took 56 to 336 ticks, and retuned 4 to 30 cells. The other two are in the table.

| Input | Least retuned cells, by CP-SAT | Ticks | Ticks with the first restart after 45 waves |
| --- | --- | --- | --- |
| Town 2, the first addition | 17 to 30 | 472; 672 | |
| Town 2, two additions | 62 | Over 880 | |
| Town 2, three additions | | Over 880; **over 4,400** | Over 1,240, twice |
| Town 7 of seed 301, the first addition | 64 | Over 880 | |
| Town 7, three additions | | Over 880; 1,368 | 656; 776 |

One cell can thus force most of a town to move. Town 7 stays near 20 retuned cells until a restart, which then solved it in three of three runs, with 64 to 66 retuned cells.
Town 2 is also hard from random channels: of eight restarts in these runs and the real ones, only that of run B solved it.

## Second cause: the spaces' first period

Real, one town alone on three cores, with its three additions as one change. Seconds, with the waves in brackets.

| Town | Default | No spaces | Up to 4,096 lanes beside the spaces |
| --- | --- | --- | --- |
| 0 of seed 1 | 33 (25) | 21 (16) | 46 (25) |
| 1 of seed 301 | Over 65 (28) | 29 (27) | Over 65 (20) |
| 3 of seed 301 | 58 (24) | 29 (23) | 64 (28) |
| 8 of seed 301 | 29 (21) | 18 (19) | 30 (20) |

The spaces start after about ten waves, and a wave then takes 1.7 to 3.8 s instead of 0.9 to 1.4. So they multiply the time by 1.6 to over 2, and take 1.8 to over 3.6 times the CPU time.
Seven of the 14 towns need 184 to 336 ticks, and so reach that period.

## Options

| Option | Result |
| --- | --- |
| Wider lanes during a period | **Wrong guess.** The slow waves cost the time, and not the narrow lanes. On those seven towns, 1,024, 4,096 and 8,192 lanes took geometric means of 289, 240 and 230 ticks, and the real runs above gained nothing. |
| The spaces start after 340 ticks instead of 100 | Not built. It would give those towns the column "No spaces", and delay every refutation by the spaces by about 20 s. Those already miss 60 s ([refuting-full-towns](refuting-full-towns.md)). |
| The first restart after 45 waves | Not built. It halves the ticks of town 7, and did not help town 2. It would also discard the lanes that solved the first addition to town 2 after 59 and 84 waves with 31 and 39 retuned cells, while restarted lanes end with over 60. |
| The shared search inherits the lanes of the own attempt | Not built. It would save at most 17 of 188 s, and the engines of two attempts share no state. |
| Earlier turns | Not built. The first addition needs 45 to 60 s by itself, beside the shared search. The town's other two would gain nothing. |
| Cells earn channels sooner | **Wrong guess.** After 560 ticks, the cells of the two hard towns had shown 864 of 865 and 759 of 759 channels. |

## What stands in the way

- **The root cannot tell three kinds of town apart:** an overfull one needs the spaces at once, one with a near solution needs 40 fast waves, and one with a distant solution needs a restart at once. The schedule serves them in that order.
  A count of retuned cells that stays constant marked town 7 in all its runs, but one town is too little for a rule.
- A town that needs one restart takes at least 110 + 40 waves, which is over 120 s.
- A town like town 2 needs several restarts. Its 4,400 ticks are 400 s without any spaces, whose periods in a change take at least a third of the ticks. More lanes are the only known remedy ([mobile-conflicts](mobile-conflicts.md)).
