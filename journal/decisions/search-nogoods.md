# Nogoods that save round trips

A refutation is a chain of round trips. The first engine sent one narrow nogood for each dead end, and needed 30 s for a
cycle of 15 `offset` constraints and over 600 s for a clique of 8 cells with 7 channels. The agents' CPUs idled throughout.

Unless a line says otherwise, times are simulated seconds from `tests/search/network.py` (the search alone, 50 ms a hop, no
CPU time), on a medium workload of 200 operators, one seed. `kind:n` is a generated contradiction over n operators. Above 8,
a clique has 8 members, and each other operator is a *bridge*: it equals one member and differs from another.
Current figures are in `journal/reviews/measurements-before-0.7.0.md`.

## What each technique gains alone

Time and nogoods, at commit 89e3499. `>` is where a limit of 6 CPU seconds ended the run.

| | none | wide terms | composition | clique elimination | all |
| --- | --- | --- | --- | --- | --- |
| clique:8 | > 526, 4,400 | 33, 400 | > 600, 5,000 | 1.6, 100 | 1.6, 100 |
| clique:15 | > 376, 3,800 | > 159, 2,200 | > 441, 4,000 | > 340, 3,400 | 1.7, 200 |
| offset-cycle:15 | 30, 600 | 23, 400 | 3.9, 200 | 30, 600 | 3.9, 200 |
| private-cycle:15 | 7.5, 200 | 6.0, 200 | 2.3, 100 | 7.5, 200 | 2.3, 100 |
| wheel:15 | 6.8, 100 | 6.8, 100 | 6.9, 100 | 7.1, 200 | 6.7, 200 |
| mug88_1, 3 colours | 40, 1,000 | 34, 1,100 | 30, 900 | 39, 1,100 | 34, 1,300 |

Composition and clique elimination are on. Wide terms are off.

## Composition

A dead end with two culprits yields the binary nogoods for all values of both, and the receiver composes those in turn. This
is path consistency on the triples that have had dead ends. It works on conflict sets, so `offset` constraints and tables need
no code of their own, and the SAT solver covers a private rule between the two cells.

- **Messages.** It sends up to one nogood for each channel, to both ends. From the first dead end on, that doubled the nogoods
  of tight-2000 (1,300 to 2,500). From the third it adds about 15%. Starting at 8 or 16 dead ends took offset-cycle:15 to 10
  and 15 s.
- A composed dead end does not count towards a promotion. Counting it took clique:15 from 7 to 13 s on one of two seeds.
- **Privacy.** The cases of an arc show a neighbour which channels the shared cell can use. A narrow nogood shows the same, one
  dead end at a time.

## Clique elimination

Each member resolves "these channels are not all in use among us" on its own cell, for all subsets at once, and passes the
result on. That is 2^k nogoods in k + 1 message delays. Nothing waits for values. It also refuted anna with 10 colours in 1.7 s
and jean with 9 in 2.3 s, where CaDiCaL needs 18 and 3 s, but only with some splits into operators: the elimination starts at a
dead end of a single cell, and picks members greedily.

What went wrong on the way:

1. At first every wide nogood started one, and the results were stored. Satisfiable networks have many near-cliques, so
   queen7_7 with 7 colours made 3,800 useless nogoods in 1.2 s. An agent now starts one ever less often, a holder stops when too
   few members remain, and clique steps are neither stored nor followed.
2. The design assumed that bridges sink in the order and compose at their own dead ends. When hubs were made to keep their rank,
   clique:15 went from 5 s to between 48 and 139 s (whole protocol, as a change). Composing once a bridge's neighbours kept
   moving did not help (59 to 201 s), because the highest members never move. A member now asks its neighbours
   (`BridgeRequest`, once for each cell): 5 to 8 s.
3. Three of 24 cases then never finished: the one start came before a bridge had answered, and deduplication suppressed the
   next. A start is now repeated when a bridge answers, and the receiver stays fixed across promotions. After that, 96 cases on
   16 seeds took 2.5 to 20 s, and all but three under 10 s.
4. On school1_nsh with 14 colours one agent logged 101 MiB of steps. Cliques are now limited to 13 cells, and an agent to
   250,000 tokens in an attempt.

**Privacy.** A step has one term for each channel, so a member reads the channels that the author's cell can use. It can also
guess the channel of every other token in a term. So steps carry no truths, and their tokens differ from the followed ones.

## Wide terms

A term lists every higher neighbour that could exclude a channel. That shortens a clique's proof from n! to 2^n nogoods, and
covers more of the receiver's values at once.

| | narrow | wide from 16 dead ends |
| --- | --- | --- |
| GEOM30a, 26 channels | 31 | 18 |
| GEOM60, 32 channels | 46 | 25 |
| GEOM80, 41 channels | 65 | 16 |
| 2-Insertions_3, 3 colours (wide from 4) | 165 | 157 |
| CPU seconds for 1,000 nogoods on 2-f25 | 1.6 | 6 |

They were the default for half an hour. Then it became clear that the property that clique elimination uses is a leak: the
receiver reads the channel from its own literal, subscribes to the other tokens of the term, and so learns the channel of a cell
that is not shared with it. No plaintext crosses the wire, so the test that decodes all messages passed. That breaks P7, and
`term_width` is now 1. `test_token_beside_a_readable_literal_never_has_a_known_truth` fails if it is raised.

They also multiply forwarding: 20,000 forwards for 4,600 nogoods on DSJC125.1, against 1,500 for 10,000 narrow ones. Dropping the
literals of agents below the target saved no time, and deadlocked, because the dead end outlived the violation of its nogood.

## Bounded memory

The first bound evicted only dormant nogoods, and a nogood with an own literal in every term is never dormant. Now a nogood is
pinned from when it excludes the current values until its clause changes, and any other can be evicted. The random tests are
complete with a bound of 2. Stored nogoods share their terms. The derivation log is on disk and grows until the attempt ends.

Steps were the other problem: up to 16 cores of 64 solver calls each, and MiniSat slices that had to grow to terminate. A step
now ends after two solver searches, minimization stops at 24 calls, and CaDiCaL takes over a long local search in fixed slices.
The longest step on GEOM40b fell from about 470 to 60 ms, though the first figure was wall time on a loaded machine.

## Tried without gain

| Idea | Result |
| --- | --- |
| Send every two-literal nogood to both ends at once | No change beyond the spread of three seeds on seven instances. Only composed ones go to both. |
| Subsumption | 1 to 7% of the stored nogoods had a stored subset (four instances). It would save no round trip, so only duplicates and implied terms are removed. |
| Substitute a forced cell by its peer in a wide premise | The same times on 16 instances. Removed. |
| Minimize cores by whole reasons before single channels | No change on eight instances. |
| A static order | Up to twice as fast on small cliques with wide terms, slower on GEOM80. Clique elimination made it moot. |

Considered and not built: several ABT lanes, which gain at most their number and multiply CPU by it; exact bucket elimination
over tokens, whose tables grow factorially because a holder cannot tell that two tokens exclude each other; and shipping all
clauses to one solver, which would break P5.

## A hub's receive path

`python -m benchmarks.hub --processes 2 --nogood-fraction 0.25`, with stages of 12 s, on three cores of a loaded machine. The first
guess was that unsealing and the store were the cost. Alone they take 56 µs a nogood. A profile of the real hub showed a third of
its samples in SQLite, which inserted and later deleted a row under a random key for each nogood.

| Staleness at p99 in seconds, for nogoods a second | 2,000 | 3,000 | 4,000 | 5,000 | Numbered read at p99, at 5,000 |
| --- | --- | --- | --- | --- | --- |
| 6ed771a without 418945a, five runs | 0.7-0.9 | 1.3-4.5 | 4.0-10.2 | 7.3-14.3 | 0.30-0.34 |
| One row a step (418945a), two runs | 0.8-1.9 | 1.0-2.5 | 2.1-2.8 | 2.4-4.1 | 0.29-0.35 |
| and eviction spread over steps (dcf3917), three runs | 0.8 | 1.2-1.7 | 1.8-7.4 | 1.6-7.5 | 0.11-0.16 |

- The runs alternated, but the machine's load fell from about 30 to 11, and the last row had the quietest runs. Other jobs shared
  the three cores during some runs of the first two rows.
- The commit thread fell from 33% to 13% of the samples. What remains is mostly a frame in and a subscription frame out for each nogood.
- 418945a also stopped revisiting violated nogoods that were already forwarded: 215,000 visits for 361 forwards. The batching
  costs the search about as much as that saved.
- Spreading an eviction halves the longest search step (186 to 72 ms in one pair of runs), and cost 18% more CPU in that pair.
  Contacts are told first, and a nogood that arrives again is kept, so completeness needs no timer.
- The same path is about 1% of a simulated cold solve of tight-1500, so it was not tuned further.

## Reuse across attempts

It has [its own file](nogood-reuse.md).

## Still open

DSJC125.1 with 4 colours and 2-FullIns_4 with 5 take CaDiCaL at most 0.1 s, and no variant refuted them: 105,000 nogoods in
556 s and 42,000 in 600 s. The likely reason is that a central solver changes its variable order at every conflict,
and agents cannot.
