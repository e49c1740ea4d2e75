# Refutations and public instances under one scheduler

The scheduler and the bounded regions were tuned on satisfiable towns with spare CPU. The first run of the other rows on them met
`overfull` and `private`. It left five public instances undecided at 60 s, two `excess-sectors` towns at 150 s, and the two large FCC problems
that it reached at 200 s.

Each figure is one run in seconds, on 4 agent processes of an 8-core virtual machine that ran two at a time, under the reference WAN. A
log of every wave's size, tick and best cost showed each cause.

## No wave ever ended

On le450_5a and le450_15b, the second wave took in the whole graph: about 100 agents with thousands of links, at a tick of 0.1 s. Queues grew,
and the tick adapts only when a wave ends.

| Option | le450_5a |
| --- | --- |
| None | over 240 |
| A retry doubles the tick and the timeout, and stops the growth (chosen) | 104 |
| That, and no tick while a quarter of the links are a wave behind | 122 |
| That retry, and a tick of three times the agent's lateness | longer waves, stopped at 75 |

## A hub read almost nothing

An agent with a backlog received for 0.1 ms for each link, and then ran a tick that can take a second. Waves took up to a minute. It now receives
for as long as its last tick took: school1_nsh took 121 s, and was undecided at 213 s without it. The largest FCC problem showed no difference.
The first guess blamed this alone, but [counting](counting-translated-blocks.md) took up to half the CPU too.

## The share of the spaces

With slow ticks they had 15 s of the first two minutes. The towns are `excess-sectors`, as a change among 400 operators.

| Periods, with pauses of 30 s | Seed 3 | Seed 2 | Elsewhere |
| --- | --- | --- | --- |
| 0.3.0: always on | 123 | not finished | |
| 2.5, 5, 7.5 s and so on | round 23 at 256 | over 250 | |
| 5, 10, 20 s and so on | 302 | 404 | |
| Always on from 45 s | 169 | | It would halve the lanes of every hard town. |
| That, with the lanes in every fourth wave | 149 | | |
| Lanes and spaces in turn, for equal periods that double | 292 | over 400 | 2-FullIns_4 152 |
| 3, 10, 30, 90 s and so on | | | The largest FCC problem: 170, and over 369 with another split, both on 8 processes |
| Those, but growing only while the lanes' best cost does (chosen) | 177 | 389 | That other split: 186 |

Without a solution, the weights of the violated tuples grow without bound: the best cost rose from 400 to over a million. On the satisfiable
FCC problems it fell. It also rises in some satisfiable towns, which then pay for the spaces.

The price is a dense refutation that needs 10 to 30 s of spaces. DSJC125.1 with 4 colours took 26 s when they ran from the second second,
and 112 s now. 2-FullIns_4 takes 121 s, against at most 34 s in 0.3.0.

## Nogoods multiplied under overload

With seed 11, le450_15b sent 11 GB, and was killed at 490 s with 8 GB in one process. The first guesses were the inboxes and frozen garbage. A count
of the heap showed 200,000 reasons in each process, for 62,000 nogoods in all. A retransmitted frame repeats its items, each copy was stored or
forwarded, and a retry kept the spaces running.

Copies are now dropped, and the spaces stop after a timeout and at a tick of a second. These were measured only together. On 4 processes, none
then reached 1 GB in 420 s, but there was no verdict either. On 8 processes it took 112 s.

## Open

- **Small cold refutations take twice as long as in 0.3.0.** Backtracking has about one dead end for each round trip in the whole knot, and a
  global attempt stalls only after 30 on one cell, or at a fixed age. myciel3 took 22 s against 11, mug88_1 42 against 23, and `private-graph`
  21 against 13. An earlier stall starts regions in the large cold solves that converge, so it was left.
- **The FCC problem of 952 cells** has a core of about 30 cells on 20 channels. If one operator owns most of it (seed 1), its region stays
  between 1 and 20 in cost for minutes. That split timed out at 600 s, and another took 135 s. Two runs that also invited cells behind
  three or more blockers, with lanes and spaces in turn, took 285 and 416 s. Their regions were no larger, so that was not kept.
- **A region may stop growing in a dense graph.** With seed 11, le450_5c stayed in five regions with costs of millions, which gained about
  one cell in five seconds. It timed out at 600 s on 8 processes, and took 226 s in another run.
  The likely cause is that a channel with three or more blockers invites nobody.
- **`excess-buildings`** takes 57 to 103 s, where 0.3.0 sent the lists and took 3 to 14 s.
- **`private-sites`** with 20 operators, which is held out, took 166 s as a change on one of three seeds, and missed its 120 s. A repeat after
  the last change took 77 s.
- After an overload the tick falls by only 15% in a wave, which takes minutes from 3 s.
