# Inference before breakout

This continues [search-breakout.md](search-breakout.md). "Model" figures come from a throwaway synchronous C++ model of single cells
with separation constraints, where a round is one hop. "Engine" figures are simulated seconds from `tests/search/network.py`; they check each
agent's consistency, not `chanmesh verify`. v is the number of violated constraints. Networks have 20,000 operators, and a figure is one run, unless marked.

## Problem

small-operators took 69 s and 5.7 million messages on real processes, very-tight 112 s, and one very-tight seed stayed at v = 1,000 for good.
In the model, breakout from random values needed 250 to 340 rounds and 2 million frames to reach v = 100, and was still at 14 to 56 after 600.

## The stall

It matches the *whole* core sitting on the mirror image of the solution, not a split between the two as was guessed. With the
busy cells started on their mirrored channels, the model stayed at v = 1,100 to 1,300 for 1,000 rounds on three seeds of three. Of the cells
with over 40 constraints, 41 to 48% were then on the mirrored channel and 7 to 10% on the planted one. One cell in eight lacks the mirrored channel, so that state
is no solution, but leaving it means moving every hub at once.

The stalled run itself was not reproduced: two engine runs of seed 11 with other delays found the planted side, and so did 60 model runs
on 30 seeds. With inference, no run of the 30 seeds in the model had more than 21 conflicts after 600 rounds.

## Tuning breakout did not help enough

Model, thousands of frames after 400 rounds, and rounds until v = 100. Seed 11, each change by itself, from a greedy start.

| Change | very-tight | small-operators |
| --- | --- | --- |
| none | 2,769; 318 | 2,117; 304 |
| random start | 2,254; 340 | 2,014; 257 |
| staged start, busiest cells first | 1,673; 274 | 2,053; 258 |
| staged start, busiest cells last | 2,259; 288 | 2,003; 233 |
| a fading bias to the least constraining channel | 1,500; 160 | 2,058; 180 |
| a move costs 0.02 for each neighbour | 2,262; 378 | 1,709; 196 |
| alternatives only in frames that leave anyway, or from a cell in conflict | 1,858; 370 | 1,644; 284 |
| the smaller end of a conflict always moves | 3,056; 344 | 2,009; 134 |
| conflicts with larger operators weigh more | over 4,000; never | 2,088; 138 |

## Belief propagation

Exact belief propagation put 93% of small-operators' busy cells on their planted channel in 15 rounds, and breakout then had v = 9 after 50
more. Its messages are distributions, which disclose a domain, so the question was how few *values* can stand in for one. Model, seed 11, 25 to
30 rounds of inference and then breakout. Frames include the 200,000 that announce the chosen values.

| Message, and when it is sent again | very-tight: frames (thousands), rounds of breakout to v = 100 | small-operators |
| --- | --- | --- |
| exact distribution, on a change of 0.5 in a log-likelihood (not allowed) | 1,111; 6 | 1,171; 4 |
| three quantiles, on any change | 1,903; 14 | 1,665; 12 |
| three quantiles, when the channels that conflict with two of them change | 1,472; 17 | 1,291; 13 |
| **three quantiles, when the channels that conflict with all three change** | 702; 17 | 648; 21 |

Two quantiles, which would have fitted the `Alternatives` item, scored about 20% worse after tuning both with CMA-ES. The constants come from that
tuning on seeds 11 to 15 of both kinds. Each by itself, in the model:

- Without reinforcement, frames rise by 15 to 25%. At four times the rate, the remaining conflicts rise from about 1 to about 30.
- Quantiles instead of exact distributions on own rules cost up to 15% more frames.
- Always sending a hub the first proposals costs 100,000 to 150,000 frames. Without it, inference on medium at 60,000 operators took 1.5 s to start.
- Without alternatives in the breakout that follows, a run saves 40,000 frames and ends with 3.6 conflicts instead of 2.4 (mean of 40 runs), so they stay.
- Larger weight steps, channel penalties and a cost per move together cut that figure from 1.9 to 0.8. Their separate gains were within the noise, except
  the penalties' (1.3 to 0.8).

The last conflicts are around busy cells whose estimate is confident and wrong. Weights for each pair of channels did not end them sooner.

**Mid-sized networks need the precise form.** On small-operators at 2,000 and 4,000, the sparse form left v = 39 after 1,000 rounds (mean of 8), and
sending every change solved all 8 within 20 rounds on average. An agent does not know the network's size, so the first phase is sparse and a repeated one
precise. In the engine, seed 3 then took 14 s and 38 s. Both were undecided after 100 s when every phase was sparse.

**Privacy.** Proposals are values of a shared cell, sent only to the operators that it is shared with. On small-operators-5000, a neighbour saw 75% of a shared
cell's channels on average, and all of them for 28% of the cells. Breakout alone had shown 86% and 51% by 30 s, and was undecided. New is that
the three values say roughly which channels a cell favours.

## When to start it

Wrong guess: that a hub's own moves or dead ends tell a diverging search from a healthy one. After 1 s, duplex's hubs had disturbed 4 times their weight
and very-tight's twice. What separates them is how many agents subscribe at a hub. As a share of the limit that was then chosen, the highest hub reached:

| small-operators | very-tight | tight | duplex | geographic |
| --- | --- | --- | --- | --- |
| 1.6 at 0.75 s | 1.2 at 1 s | 0.66 at the end | 0.33 at 2 s | 1.0 at 6.5 s, on one seed of three |

Counting subscriptions instead of subscribers brought geographic to the limit after 30 s. The geographic hub in the table had one dead end, hence the minimum of six.
The limit on a hub's dead ends went from 64 to 128, because duplex reached 89. Duplex seeds 11, 13 and 14 then ended in the first phase, in 2.6 to 3.6 s.

Wrong guess: that medium at 60,000 operators entered breakout only because that limit was absolute. With breakout off, v stayed between 500 and 1,300 from
1 s to 4 s, because a hub's cell has over 200 constraints there. Inference took 15 s and 58 frames an agent on it (before the staggered start), which is no better than backtracking. At 200,000 the
model reached v = 1 after 30 rounds of inference and 150 of breakout, with 30 frames an agent.

## Phases

- Backtracking from a few conflicts often ends the search within 2 s, but can also diverge again: from v = 5 to v = 100 on small-operators-5000, and for 8 s in one real
  very-tight run. So the first breakout phase lasts 5 s instead of 20, and after inference a hub interrupts backtracking at 30% of its usual limits.
- A simulator seed in which every agent is a hub showed that a refutation then gets no time at all. From the eighth cycle on, no hub interrupts.
- Geographic spent 22 to 35 s in its first backtracking phase. A lower limit for agents with 32 dead ends took seeds 11 and 12 from 54 and 48 s to 33 and 40 s. Applied to every phase,
  it made the refutation of 2-Insertions_3 miss 600 s, so it applies only to the first.
- A first phase of 12 s was worse on geographic (63, 39 and 66 s), and better on le450_5a (19 to 49 s, against 27 s, 102 s and a miss).
- Agents used to vote during inference, for values that were about to change. They now wait up to 4 s after their last tick.

Three faults appeared after the first version:

- In 3 of 12 engine runs, the search was silent from 10 s to 42 s at v = 1. Two agents in conflict had stayed in inference, because none of their neighbours moved. Such an agent now asks three
  neighbours every 4 s. The same three seeds then took 7.3 to 10.5 s.
- A hub that joined a solved network started inference in a change attempt, and the others took their likeliest channels. An agent with committed values now keeps them.
- At 200,000 operators on slow machines, inference was repeated twice while the largest hub's view was 4 to 7 s old. Other hubs now wait one tick for each 100 of its weight before they end or repeat
  inference. That fix was not measured at this size.

## Results

Engine, at f891056 unless marked. Seeds 11 to 15 were used for tuning.

| Kind | Seeds | Seconds | Million frames |
| --- | --- | --- | --- |
| small-operators | 19 to 22, 45 | 7.3, 9.8, 9.0, 8.5, 8.7 | 1.5 |
| small-operators, at 7aaa781 | 15 to 18 | 9.6, 9.1, 10.0, 8.6 | 1.5 to 1.6 |
| very-tight | 19, 21, 22 | 10.5, 10.5, 7.8 | 1.4 |
| very-tight, at 7aaa781 | 15 to 18, 20 | 10.6, 7.4, 8.9, 9.8, 13.6 | 1.4 to 1.5 |
| geographic, at b941d4b | 11 to 13 | 42.1, 37.2, 51.5 | 0.9 to 1.0 |

`chanmesh simulate --step-ms 10` solves very-tight seed 11, the one that stalled, in 12.4 s with 77 messages an agent.

Real processes on 32 cores under the reference WAN, `python -m benchmarks.timeline`, one run for each seed. The answers were not passed to `chanmesh verify`.

| Kind | 04df2a0 (seed) | f891056 (seed) |
| --- | --- | --- |
| small-operators | 25.8, 28.4, 17.8 s (41 to 43) | 19.3 s (44); seed 45 had no result |
| very-tight | 19.0, 19.6, 36.3 s (41 to 43) | 19.5 s (11), 29.5 s (43) |
| duplex | | 9.5 s (11) |
| geographic | | 39.3 s (41) |

The run of seed 45 was ended after 160 s, start-up included, and printed nothing. Its virtual machine waited 1,575 core-seconds for the host's CPUs meanwhile, which is the likely cause but was not confirmed.
The first 12 s of small-operators and very-tight are bound by CPU: about 4 s of backtracking, 4 s of inference, and 4 s for the new values and the votes.

## Duplex pairs

Forced into breakout, duplex stayed at v = 130, because a cell's move first violates its offset. A cell now adds its partner's cheapest answer to each channel's cost, and both
move. The first version looped on `max_distinct` rules over both cells, which now count for the pair. Breakout alone, 150 operators, 8 seeds: 0.9 to 3.5 s, against 3.0 to 7.9 s and one timeout.
At 20,000 operators this is not enough: forced into inference, duplex was still at v = 100 to 170 after 3 s of breakout, and was stopped during its second inference.
The guess is that inference ignores its rules over three or four cells. So a hub's limit on moves is doubled in a cold start, where duplex had reached 60 to 78% of it.

## The tail: very-tight, seed 61

At 94f8d4e the engine solved this seed after 122.8 s and 3.6 million frames. Inference worked: v was under 10 at 7 s. Three causes followed.

- **A silent wait, from 21 s to 41 s.** An author in a backtracking phase derived a nogood that it had sent in an earlier one. A duplicate is not sent, so the
  holder stayed idle in its breakout phase. The author now sends a notice.
- **A cluster that needs about 20 cells with 7 to 92 constraints to move together.** Wrong guess: that it was one busy cell with a wrong prior. The channel penalty levelled off at 1.7, below the largest prior of 1.92.
  Backtracking from v = 2 diverged to v = 400 to 1,000 within 2 s, four times.
- **A repeated inference at 79 s.** It cost 1.8 million frames and left the cluster unsolved. In forked runs, a hub of weight 448 in that cluster started it.

Runs were forked from the state at 7.5 s, each with other delays. Breakout alone, with the time of the solution:

| Variant | Seconds |
| --- | --- |
| penalty 0.05, as before | none of 6 before inference was repeated at 32 to 49 s |
| no cost per move | none of 3, likewise |
| penalty 0.2; 0.5 | 4 of 6 in 19 to 30; 3 of 6 in 19 to 23 |
| **penalty 0.25, and the limit for repeating inference scaled by the largest neighbour** | 22 to 86, median 39 (10 runs) |
| the same, penalties decay by 0.2 a second | 20 to 61, median 33 (10) |
| the same, weights decay by 0.15 a second | 88, 95 and three over 120 |
| the same, weights decay by 0.015 a second | 13 to 40, median 22 (10) |

With the phase schedule, penalty 0.25 took 116 and 178 s in two runs while the guided strategy ended after three cycles, so it now lasts for eight.
Seconds with the phase schedule, forked after inference:

| Network | Before | **All changes, weight decay 0.045 as before** | The same, decay 0.015 |
| --- | --- | --- | --- |
| very-tight, seed 61 | 122.8 (the whole run) | 24, 37, 38, 40 | 16 to 20, and 37 (6 runs) |
| very-tight, seed 43 | 1 of 6 within 18, with the notice | 4 of 6 within 18, with the notice and the penalty | 9 to 24 (6) |
| small-operators, seed 64 | 8 to 18, median 13 (12) | 8 to 17, median 12 (12) | 7 to 17 (16), and two undecided at 19 and 50 |

The slower decay was not kept, because of those two runs. In the first two figures of seed 43, an agent that skipped a phase after inference also kept its values.

Whole runs of small-operators with seed 3 still repeat inference, and took 12 s at 2,000 operators and 26 s at 4,000.

Not changed: an agent that hears late that inference has ended still takes its likeliest channels. At the deadline, about 100 such agents added 65 conflicts.

## Dense public instances

With the first breakout phase at 5 s, le450_5a with 5 colours reached its CPU limit on the splits of seeds 1 and 3. Breakout alone solves it in 23 to 71 s, and DSJC125.1 in 50 to over 240 s,
so the earlier 18 s for DSJC125.1 was chance. Backtracking diverges on both, at five to ten times the CPU a second, and had at least half of the time. Other steps, decays and
penalties made no clear difference to DSJC125.1.

`python -m benchmarks.real_data --cpu-limit 240`, seeds 1, 2 and 3, one run each:

| Change | le450_5a | DSJC125.1 |
| --- | --- | --- |
| any agent interrupts backtracking in the first eight cycles | stopped after 205 CPU s, 229, 53 | not run, 84, 8 |
| in the first four, and phases after the first are 2.5 times as long | 56, not run, 34 | miss, not run, 334 |
| **while breakout phases are under a minute, and the second lasts 17 s** | 28, 56, 131 | 81, 35, 170 |

Density is not needed as a condition: geographic ended before its second breakout phase in all five runs of seeds 11 and 12. Twelve other instances that take over 10 s were still
decided with seed 3. The eight refutations among them changed by at most 20% (2-Insertions_3: 388 s against 368). le450_5c took 106 and 56 s, and Swisscom 16 to 92 s, against 11 and 12 s
in the published table. The old code was no faster on a repeat: le450_5c was undecided at 54 s, and Swisscom took 24 to 110 s. The other instances were not run again.

## Not solved

le450_15b with 15 colours. The best variant in the model, channel penalties with no constraint weights, ended 4,000 rounds at v = 6 on average, and tuning found nothing better.

## Open: geographic on real processes

At 11b8600, the unseen seeds 551 and 552 took 73 s and 313 s. Seed 41 had taken 39 s at f891056, and seeds 41 and 42 took 45 and 43 s before
inference existed. Neither new seed was run on an earlier commit, so a regression from the longer unguided phases of 3a519e7 is neither shown nor
excluded. The slow run sent 1.17 million messages against 1.43 million, and neither ran inference. That suggests a few conflicts that waited for
long phases to end, and not a diverging search. The next step is a timeline of seed 552 with `_UNGUIDED_EXPONENT_OFFSET` at 0 and at 2.
