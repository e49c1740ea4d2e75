# Breakout beside backtracking

"Engine" figures are simulated seconds from `tests/search/network.py`. "Model" figures come from a throwaway synchronous model
of single cells (NumPy, then C), where a round is one hop. Both use one seed unless marked. v is the number of violated constraints.
[search-inference.md](search-inference.md) continues this entry: it replaced the random restart and shortened the phases.

## Problem

ABT diverged on very-tight-20000: 2.6 million frames and 102,000 nogoods in its first simulated second, with half of the agents
still inconsistent. small-operators behaved alike, and so did le450_5a, DSJC125.1 and Swisscom among the real instances.

It diverged even from a near-solution. Started at v = 326, it reached v = 3,294 in 1.7 s. A nogood goes to its lowest agent,
which is usually innocent. If that agent's cell has 50 constraints, its move causes more than one new dead end.

## Wrong guesses

- **That small instances predict large ones.** At 2,000 operators ABT solves very-tight in 4 s and breakout needs 1,000 rounds or
  more, so breakout looked useless. At 5,000 neither finished. At 20,000 the hubs' cells have over 100 constraints, and breakout
  puts 97 to 100% of small-operators' 100 busiest cells on their planted channel within 200 rounds. The mid sizes are the hardest.
- **That breakout would finish alone.** With any decay it settles at v = 10 to 100, and without decay its weights push hubs off
  their channels. Backtracking from v of about 100 or less often ends in 2 to 8 s. Each needs the other.
- **That seconds measure a phase.** On real processes 12 s of breakout did the work of 2 simulated seconds, because the machine was
  saturated. Phases now count moves, dead ends and the lateness of ticks.

## Options

| Design | Result |
| --- | --- |
| A second lane with its own values | Not built: the votes cover one candidate, and CPU is the limit at 20,000. |
| Agent-level moves, own rules hard (ejection chains) | very-tight-2000 in 41 s, graph04 in 19 to 93 s, but several times the CPU a tick, and no progress on queen7_7. |
| **Cell-level moves, own rules weighted too** | Chosen. Solved graph04, Swisscom, school1_nsh, le450_5a and 5c and queen7_7 in 100 to 4,000 rounds (model). |
| Weights per (constraint, channel), or penalties per channel | 2 to 10 times the messages on the scale-free instances. |
| Simulated annealing | v = 40 to 170 after 3,000 rounds at 2,000 operators, at every temperature tried. |

Steps of 0.28 with a decay of 5% a second were the most robust. le450_15b needs small steps that decay fast (v = 1 to 13,
against 40 or more), so one phase in four uses those. It is still not solved.

## Alternatives

A hub cannot see which of its neighbours could move for free. Model, v after 250, 500 and 1,000 rounds:

| What a small neighbour tells a larger one | very-tight-20000 | small-operators-20000 |
| --- | --- | --- |
| nothing | 1,839, 613, 179 | 582, 205, 136 |
| the channels that it cannot escape, between operators only | 400, 120, 49 | 284, 158, 91 |
| **the same, also between own cells** | 177, 64, 60 | 105, 44, 13 |

A full cost for each channel (min-sum) was faster still, v = 72 after 306 rounds and v = 13 after 456, but it discloses the
domain and the weights. The chosen form is two more *values* of a shared cell, which P5 allows and which breakout would soon
propose anyway. It adds about half as many frames again, yet fewer in total, because fewer moves are needed.

Between equals, both ends expect the other to yield: geographic-20000 was at v = 550 after 190 rounds (191 after 100
without alternatives), and le450_5a stayed near v = 1,000. So only a cell with at most 14 constraints offers alternatives, and only to an operator 1.5 times larger.

Privacy: breakout proposes more of a shared cell's channels than backtracking does. The phase number tells neighbours that the
search is hard.

## Random restart (replaced by inference)

On one unseen seed of very-tight-20000 the engine stayed at v = 1,030 from 20 s to 35 s. The band is nearly symmetric under
reflection, and the likely cause is that the hubs had split between a solution and its mirror image; that was not checked
directly. In the model, the state appeared in 3 of 20 runs that started most cells on their lowest channel, and in 0 of 20 that
started them at random. The lowest channel is the better start for backtracking, so the restart happens only when a hub
gives up on backtracking in a cold solve.

## What it costs

A refutation that outlasts the first backtracking phase spends about half of its time in breakout. A change that reaches breakout
can retune many more cells than the minimum. On very-tight-20000, 2 to 3 s of diverging backtracking precede the first phase.

## Results at 20,000 operators, before inference

Engine runs of `chanmesh generate KIND --seed S`, in simulated seconds, at commit cf4bab8 (very-tight seed 11 at a71edf2). They
check each agent's consistency, not `chanmesh verify`. Seed 11 was used while tuning, and 12 and 13 were not.

| Kind | 11 | 12 | 13 | Textbook, seed 11 |
| --- | ---: | ---: | ---: | ---: |
| tight | 2.6 | 2.6 | 3.4 | 16.2 |
| duplex | > 24.6 | 3.9 | 3.9 | 31.4 |
| geographic | 47.0 | 68.8 | 34.5 | |
| very-tight | > 55 | 41.6 | 47.2 | |
| small-operators | 86.5 | 43.8 | 407.9 | |

- **very-tight, seed 11, is an open failure.** It stayed at v = 1,000 through the random restart and the next phase, until the CPU
  limit. The restart therefore does not always avoid that state, and nothing restarts a second time. The same scenario on real
  processes got down to v = 11 after 88 s, and was undecided when its timeout ended the run about 115 s into the solve.
- **duplex, seed 11,** reached its CPU limit after 2.3 million frames, which suggests that it entered breakout. An earlier run of
  the same scenario took 3.2 s without breakout. The thresholds that end the first phase have little margin on this kind.
- **small-operators, seed 13,** had one conflict left at 60 s and then went silent until a phase's deadline. A holder had entered
  breakout without telling the author of a nogood. That is fixed and has a test, and the same seed now takes 90.1 s.

On real processes these workloads are bound by CPU: very-tight kept over 20 cores busy for its first minute, and the search's own
steps were 25 to 30% of that.

## Above 20,000 operators, before inference

Medium, generator seed 8, `chanmesh simulate --step-ms 10` at 97c8d70. At 20,000 operators it solved in 2.8 simulated seconds with
23 messages an agent and no breakout. At 60,000 (largest hub 7,619) it was undecided after about 8 CPU minutes, and a profile showed
that it had entered breakout. The guess: a hub's limit of 64 dead ends is absolute, while an easy network's dead ends grow with the
hub's degree.

Two runs tested that: one with a limit of one dead end for each 50 neighbours, one with breakout off. Both hit their limit of 330 CPU
seconds early in the solve, at 29 and 30 messages an agent and with no breakout, so they show nothing either way. The change was not
kept. The next try needs at least 20 CPU minutes a run.
