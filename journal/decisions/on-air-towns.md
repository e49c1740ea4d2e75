# Full towns that have channels on the air

This continues [town-tail](town-tail.md). `onair-disk` had no verdict at full size, although most of its towns are solved alone in under 100 s.

"Real" figures are single runs of the matrix, with a log of every wave at each root. The machine was shared, except at full size.
"Model" figures are from a throwaway synchronous C++ model, with waves of 12 ticks, 8% of the frames a tick late and 1% lost. It reproduced the real
best costs: 3 million after 600 to 800 ticks. A figure is the geometric mean of the ticks, in which an unsolved run counts as twice the limit.
Repeats differ by up to 1.3 times. Tuning used the ten `disk` towns of each of the seeds 1, 2, 3 and 31.

## Diagnosis

Real, seed 31, 8,000 operators. One full town was solved after 14 s, and three were open at 200 s.

| Suspect | Finding |
| --- | --- |
| Regions end or merge, and lose their weights | No. There were seven regions, and each open town kept its first. |
| Backtracking and counting take the CPU | No, at most 2%. The lanes took 25% and the spaces 10%. |
| The frozen boundary | No sign. In a later run, frozen edges had weights of at most 3.3, and inner ones up to 45. It was not checked with CaDiCaL. |
| The hubs serialize the ticks | Not in a first solve: at full size the mean tick of each region is now 0.11 to 0.15 s. |
| Long ticks | In part. The mean was 0.2 s. The tick fell by 15% in three waves, so it rarely recovered between two periods of the spaces. |
| No restart is reached | True: 200 s had 74 to 86 waves. |
| The spaces help | No space was solved in any of these towns. |
| **The lanes do not converge** | The model left the same three towns unsolved after 3,000 ticks. In the mean lane, 20 to 58 cells were in conflict, against 13 to 19 at the start. |

## Restoring a channel skews the weights

A retuned cell returned to its initial channel wherever that was free. If a neighbour moved onto that channel in the same tick, only the returning cell
counted the violation, because a cell that has moved waits. The copies of the tuple weights then differed by 20% on average, against 6% without returns.
[Town-tail](town-tail.md#no-gain) had found the return harmless, on other towns.

Model, 12 hard towns, 512 lanes, 36 runs of at most 1,200 ticks. The towns were chosen because the old rule was slow on them, which favours every other row.

| Variant | Ticks | Unsolved |
| --- | --- | --- |
| Before | 1,755 | 28 |
| A cell that returns waits too | 1,085 | 15 |
| No returns | 1,091 | 16 |
| The two ends average their weights in each wave | 811, 930 | 9, 13 |
| No returns, and a random start in each lane | 632 to 823 | 7 to 13 |
| That, with averaged weights | 681 | 9 |

Averaging needs a new item and adds nothing to a random start, so it was not built. Returns stay for the first 30 waves, with the wait: on 20 other towns
they took 343 ticks against 566 from a random start, and they keep the retunings few. Ending them after 15 waves without a restart took 1,107 ticks, and with one 848 (768 lanes, 2,400 ticks).

A restart now resets the edges' weights too. That made no difference in one batch, and left 3 of 36 runs unsolved instead of 11 in one with slow agents.

Backtracking restores no adopted cell. So a solution after a restart is copied to all lanes, which restore channels until one is at rest. That took two waves.
The town still ends with about 80 of its 120 cells retuned (model).

## The tick

In the model, 20% of late frames cost at most 1.2 times the ticks, and 40% cost 1.6 times. The tick is now the measured delay divided by 1.25, in each wave.
That replaces two thresholds, three factors and a counter. The mean tick of seed 31 fell from 0.2 to 0.12 s. Its effect on the time was not measured alone.

## More lanes

About one town in ten converges on near-solutions again and again. Model, six of the hardest towns, 24 runs of at most 1,100 ticks, 18% of the frames late:

| Lanes | Replaced | Ticks | Unsolved |
| --- | --- | --- | --- |
| 1,024 | 38% | 1,190 | 13 |
| 1,024 | 20% | 1,074 | 9 |
| 2,048 | 25% | 882 | 9 |
| **4,096** | 38% | 636 | 5 |

So each restart doubles the lanes, up to 4,096. By then most towns have finished. A refutation pays for it: `excess-sectors` took 535 CPU seconds against 410.

## No gain

| Result | Variants |
| --- | --- |
| Within the noise (model) | Linear weights; an exponent of 0.4 without the cap on the rate and without either decay, which would delete three constants but was not run on cities or public instances; counting fewer of the violations that a cell sees |
| Worse (model) | Counting all violations at the start of a tick and none that a move causes; a wait of two ticks, or none; restarts every 30 waves; no tuple weights; no weights in a lane; 128 lanes |
| Real, one pair of withdrawals | Lanes that grow from 8 over the first 12 waves, and no spaces at delays over 0.8 s: one change was open at 230 s, against none at 203 s |

## Real runs

| `onair-disk` | Result |
| --- | --- |
| Seed 31, 8,000 operators, before | Three towns open at 200 s |
| The same without the doubling, two runs | One town open when they were stopped, at 189 and 158 s |
| The same with all changes | 128 s, 534 cells retuned |
| Seed 32, full size, before ([matrix](matrix.md#the-quick-subset-before-050)) | 555 agents searching at 240 s |
| The same without the doubling | Seven of nine lasting regions solved by 129 s, and two open at 330 s |
| The same with all changes | **547 s**, 1,315 cells retuned. Seven regions were solved by 150 s, one at 237 s and one at 516 s. |

Unseen seeds, old and new in turn, on 2 to 4 processes. Few of these runs last long enough for a restart, so they show only that little was lost.

| Case | Operators | Before, s | After, s |
| --- | --- | --- | --- |
| `onair-shadowing`; `onair-buildings`, held out | 2,000 | 20; 21, with 89 and 81 cells retuned | 21; 19, with 95 and 79 |
| `additions-sectors`; `additions-shadowing` | 3,400 | 36; 10 | 39; 11, with the same numbers retuned |
| `town-buildings` | Alone | 32, 25 | 26, 18 |
| `chain-halves` | 1,000 | 35, 20 | 35, 20 |
| `ring_7`; `ring-halves` of 15 | Alone | 10, 13; 33, 20 | 12, 13; 21, 22 |
| `overfull-lists` of 30 | Alone | 3.4, 2.8 | 2.8, 3.2 |
| `private-graph` of 20, as a change | 1,000 | 64, 25 | 21, 27 |
| `excess-sectors`, seed 3 | 400 | 183 | 196 |
| `very-tight` | 400 | 3.9, 3.0, 5.4 | 3.6, 5.3, 3.6 |
| `small-operators`, 26 seeds | 200 | 6 to 45, median 31 | 7 to 61, median 31 |

## Open

- **The one complete run at full size met 600 s, by 53 s.** The model's hardest town stays unsolved in three of four restarts even with 4,096 lanes, so other seeds will miss.
  The spaces ran for 340 of the last town's 516 s. Of the 31 s outside that region, about 20 came after it, and were not traced.
- **Withdrawals are limited by overload.** With 4,000 operators on six cores, seed 2, the slowest change took 191 s, and ordinary additions had a p99 of 3.3 s.
  Open towns needed only 7 to 17 waves, but frames were up to three ticks late, and waves averaged up to 8 s. Dozens of regions run at once, and the hubs have cells in every town.
- `additions-disk`, seed 31, 8,000 operators: at most 110 s, median 10.0 s, with one restart in each of two towns. It preceded the doubling, and has no run of the old code.
- `country-` and the cities have no initial channels, so only the tick and, in towns, the restarts changed for them. They were not run.
- The three option classes have one more constant.
