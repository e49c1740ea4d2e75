# Forced chains, odd rings, and the frames of plain ABT

Unless marked *real*, times are simulated seconds from `tests/search/network.py`: real engines, 50 ms a hop, no CPU time. A list of
figures is one for each seed, and ">" is where a CPU limit of 3 to 12 s ended the run. A real hop takes about 77 ms.

The tuning inputs came from the prototype's generator: microwave routes, shifts, a corridor and a tree of tables. The matrix holds out
`chain-corridor` and `chain-tables`. Those two generators were not run before the end, but **their families were tuned on**, so they are
no independent test.

## Problem

In 0.3.0, 19 microwave links whose addition swaps the band half of 78 to 804 cells were undecided after ten minutes. A trace at depth 30:

1. A forced agent meets an undisturbed neighbour that outranks it, and rises one level. That is also above the agent that forced it, so
   the chain reverses every three or four hops.
2. The order is then effectively random. 584 of 648 nogoods were binary with single values: up to 15 × 15 a site, one a round trip.
3. The dead ends start spaces and lanes, which take the CPU.

## The prototype

It packed (generation, hops, weight) into the priority, reversed once after 8 hops, and widened literals to sent values.

| Case | 0.3.0 | Prototype | Real, prototype |
| --- | --- | --- | --- |
| microwave 100; with one side locked | >39; >35 | 6-7; 6-19 | 8.3, 23.3, 23.1, 23.0 (locked) |
| shift 100, locked | 22-29 | 6.5-17 | 21.2 |
| corridor 100, locked | >15 | 9-16, one of 12 undecided | 19.9, **twice undecided** |
| tree of tables 100 | >160 | 6 (5 seeds), **67-70 (7 seeds)** | |
| sides of 60 and 12 | | **the long side in 3 of 12**; of 100 and 12, in 6 of 8 | |
| rings of 5 and 9 sites, cold | 28-40; >29 | 5-6; 9-14 | 9-**43**; 16-18 |
| ring of 3 sites with 68 channels | | 4, 14, 14, **>36** | 24 |

It had found that a generation which starts at depth 4, 6 or 9 loses either on `tight` or on the corridor. Without a limit on the level,
`tight` retuned 1.5 times the hub cells, and without one on the culprits, a crowded addition retuned 9 to 12 cells instead of 3.

## What was changed, and what each part gains alone

Each row removes one part, with ABT alone, on four seeds. An empty field is unchanged. Microwave has sides of 100 (locked) and 150.

| Without | Microwave | Shift | Corridor | Four channels, 60 | Tables | Ring 15, change | Ring 7, cold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 34 35 34 23 | 10 9 9 9 | 10 23 21 24 | 26 >27 26 14 | 18 18 6 7 | 19 21 26 24 | 8 8 6 10 |
| inheritance | >41 >39 >26 >47 | 20 19 19 25 | >18 >14 >15 >14 | >11 >10 >12 >12 | 71 79 82 85 | **15 15 15 16** | |
| reversal where blocked | 55 56 55 43 | | 10 23 37 >28 | >29 >28 >24 14 | 57 58 6 7 | 22 21 26 24 | |
| an unlike value at the root | | | | | 70 70 6 7 | | |
| joining with one channel left | | | 51 10 20 21 | >23 >28 >22 >37 | | 19 24 24 24 | |
| the delay of a guess | | | 10 24 36 21 | 20 >22 12 >18 | | | |
| the generation's nonce | | | 31 26 29 26 | 21 28 31 >30 | | 16 28 24 24 | |
| exempt dead ends | | | 10 32 21 >29 | >36 23 32 13 | | 29 27 20 17 | 11 7 9 13 |
| widening | | | | | | all >119 | all >120 |
| intervals, keeping sets | | | | | | 84 >56 >59 87 | all >26 |
| the farthest channel first | 35 34 34 22 | | | | | >65 57 >50 69 | all >19 |
| a rule against restarting after a promotion | | | | | | | |

The last rule gained nothing, also on six contradictions, and is deleted. A ring is faster in a random order, which eliminates several
sites at once. An agent cannot tell a ring from a chain until it closes, so inheritance stays.

**Hop limits.** With limits that grow by 3, two sides of 100 take 14.5 s, and 26 s if the first is locked. With 4 they take 9 and 21 s,
and a side of 12 was found in 8 of 8 runs, but of 35 and 100 the long side was retuned once in four. Not built: a message from the front to the
root, which would save each return trip (about a third of the time) and show the root's name to the whole chain.

**The corridor.** Three faults, found by printing each agent's generation every second:

- Two fronts reach the hop limit together and start the same generation, whose order then has two tops. A random nonce orders them.
- A cell that hears of one neighbour's move before the other's guesses. Each guess starts a wave, and each correction another. With the delay,
  eight runs sent 3,400 frames on average instead of 15,600. A delay of 150 ms was worse than 80 ms, and restarting it when the choice narrows helped.
- Whether a cell has one channel left was checked only when a priority arrived, not when a value did.

Ranking below only the forcing agents, instead of below the lowest known member, left 5 of 8 four-channel corridors undecided.

**Tables.** The root repeated its value after a reversal. Now it avoids all values with a support in common. With one good class of 2, 3
and 5, twelve seeds take 6-27, 7-29 and 7-50 s. As a cost of one conflict, the avoidance lost to a side branch, and runs took 98 s.

**Exempt dead ends** hide a stall from the scheduler. With 64, a Mycielski graph of 23 operators as a change took 28-41 s, against 12-13 s
without inheritance. With 16 it takes 19-24 s, and with 8, 16-20 s, but then regions start in corridors and rings. A cycle of 15
offsets took 32-40 s, and takes 19-22 s since sets without an interval are not exempt. 0.3.0 took 10 s, and today's search without
inheritance 19 s.

**First solves** from `current` inherit too: microwave took 48 and >57 s without it and takes 8-20 s, and the corridor >11 s against 9-23 s.
A full town retunes as much as before (160 and 164 cells). With 49 and 48 cells moved at random in `tight` and `duplex` networks of 2,000
operators, ABT alone retunes 45 and 52 within a second, either way.

**Retuning.** 400 withdrawals of a channel in use, at 2,000 operators: `tight` retunes 1,115 cells in 0.3.0 and 1,096 to 1,124 now, and
`duplex` 1,003 and 1,030.

## Disclosure

- The prototype widened only values that have a support in the list, so a literal's ends identified channels. Now all failed values take part,
  once the peer knows that one of them has a support.
- Its cap of two withheld intervals caused the slow rings above. They are now charged to the link's budget, which dead ends refill.
- A separation of 150 over a dense list took 150 nogoods once literals had to end on sent values. With the farthest channel first, it takes 2.
- The hop count shows a neighbour its distance from the start of a generation.

The prototype also found that `Keyring.seal_literal` cached a shrunken token under the whole set. A later value got a token that lacked it.

## Why plain ABT needs more frames than 0.2.0

The cause is the value sets and composition that P5 removed, and nothing else. Thousands of frames, and dead ends, of cold solves:

| Version | `tight` 5,000 | `duplex` 5,000 | `tight` 20,000 | `duplex` 20,000 |
| --- | --- | --- | --- | --- |
| 0.2.0 | 103, 104; 1,800 | 79, 80; 620 | 458; 7,300 | 896; 5,000 |
| 0.2.0 without both | 113, 109; 2,550 | 97, 100; 1,300 | | |
| 0.3.0 | 114, 107; 2,460 | 95, 102; 1,340 | 535; 10,600 | over 1,440; over 14,500 |

`medium` is identical in both. In `duplex`, 133 large operators send half of the frames. One nogood of 0.2.0 told a hub every channel that
a small neighbour's offset excludes. Now the hub tries them in turn, 7 to 13 moves a cell, and each move goes to 60 neighbours.

Nothing below closed the gap. `duplex` at 10,000 operators sends 318,000 to 329,000 frames, and `tight` 235,000. One or two seeds each:

| Idea | Thousands of frames |
| --- | --- |
| A conflict costs 8 times more under an offset; costs by the share of channels that it excludes | 378; 303 |
| An arc costs more for each nogood from its peer; for each violation | 302 to over 328; 359 |
| Repair goes on after a failure; it also ejects cells from rules over three; and hubs start last | 342-380; 348-391; 346-425 |
| A small agent adapts to a hub's value after 250 ms | 288, in twice the time |
| A hub moves at most every 250 ms | over 312 |
| No move while a nogood awaits its answer | over 279; `tight` 203, in twice the time |
| A small agent outranks the hub at a dead end (four variants) | over 312 to over 571, all undecided |
| `tight`: a dead end counts as 2 or 32 constraints; a move's cost grows 8 or 24 times faster with its arcs | 236-245; 239-250 |

**Deferred values** (7edfe51) looked like the answer. A hub sends a new value at once only to the neighbours that have refuted one, and to the
others after it has lasted. Simulated, `duplex` at 20,000 fell from 1,412,000 frames in 8.8 s to 674,000-829,000 in 12 s. *Real*, with ABT alone
on four machines of 8 cores, one run each and not alternated:

| Variant | `tight`: s, CPU s, frames | `duplex`: s, CPU s, frames, steps |
| --- | --- | --- |
| none | 11.1, 196, 445,000 | 22.7, 523, 1,713,000, 1,076,000 |
| up to 0.3 s, from weight 64 | 14.1, 277, 532,000 | 25.9, 559, 1,048,000, 1,061,000 |
| up to 0.5 s, from weight 16 | 14.6, 281, 522,000 | 26.3, 511, 868,000, 945,000 |

The wrong guess was that CPU follows frames. It follows steps, a busy process already merges frames into one, and the votes nearly doubled.

**ABT's own CPU** is 40 to 110 µs a frame in the simulator, of 300 to 550 µs on real processes. Its profile is flat: the largest entry is
`set_view`, at 6 to 15%. An incremental state and a short path for frames that violate nothing took `medium` from 3.2 to 2.5 CPU s, on a loaded
machine whose noise is as large. The search is not where a cold solve spends its time.

Plain ABT does not converge on `very-tight` at 5,000 operators (1,100 conflicts after 374,000 frames), and takes 24 s on `geographic`. No change
to ABT was found for those, or tried for `small-operators`.

## Real processes

`python -m benchmarks.matrix`, under the reference WAN, with every answer verified. Changes and cold solves have 20,000 operators on four machines of
8 cores. A ring alone has three processes on a loaded machine. The builds differ in the number of exempt dead ends, which was still being tuned.

| Case | Seconds | Limit, aim |
| --- | --- | --- |
| `chain-halves`, sides of 100 and 150 | 28.1, 30.8, 33.6; the shorter side | 60, 20 |
| `chain-shift` | 18.1, 19.4, 27.7; the shorter side | |
| `chain-tables`, held out | 13.0, 34.2 | |
| `chain-corridor`, held out | **68.9**; after the change below **62.9** on that seed, and 28.5, 31.6; the shorter side | |
| `ring_3`; `ring_7` | 3.3-4.6; 9.8-13.2 | 60, 10 |
| Rings of 7 and of 15 sites, six runs each | 9.2-12.5; 16.3-25.9 | |
| Rings of 15 sites as a change | 26.3, 28.2, 28.2 | |
| Cold `medium`, `tight`, `duplex`, one run each | **7.9, 11.6, 23.7** | 7, 11, 15.5 |

After the corridor's miss, the prototype's corridor was traced again with hops of 75 ms. 5 of 48 runs reached the CPU limit, and the traced one had promotions. With 64
exempt dead ends past the second hop limit, one run in 48 is still slow. The real miss remains: that run had 469 promotions and five regions. Where its
first stall began is not known. One simulated run in 160 started a region beside the changed cell, on dead ends with over three culprits.

The merged budgets of the SAT solver were not compared with the earlier ones on the FCC problems.
