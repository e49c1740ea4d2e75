# Moving cells that are tied to each other

Status: adopted. [Bit-sliced-lanes](bit-sliced-lanes.md) has replaced the followers by groups, and changed how the weight of a tie grows. [Port-ties](port-ties.md) has changed the weights again.

## Problem

A link in a [port](metros-and-ports.md) is three cells of up to three operators, which offsets tie together. A cell that moves breaks its ties without knowing
whether the others can follow. The lanes moved only one pair of own cells together.

## Model

A synchronous C++ model of the lanes, which is not in the repository. All cells are members, 15% of the frames are a tick late, and there is no disclosure budget.
A figure is the ticks to a solution on 3 to 6 ports. Runs differ about twofold.

| Move rule | Lanes | Ticks |
| --- | ---: | --- |
| Ties are ordinary constraints | 256 | 264 to 1,455, median 1,000 |
| Each link is one cell, which no protocol can reach | 256 | 60 to 162 |
| A cell always follows the last mover, and ignores its ties when it chooses | 256 | Never. 80 to 135 conflicts remain. |
| That, with a tabu on the channel just left | 256 | Never |
| That, with one bit from the partner for each value: "I would have a conflict" | 256 | Never |
| That, with the partner's exact costs, which P5 forbids | 256 | One of six |
| The bits at three times the weight, half the moves, and waits of 3 and 2 ticks | 128 | 192 to 443, and one of five stuck at 4 conflicts |
| Ties stay constraints. Breaking one costs 0.2 of its weight, plus 3 where the bit is set. The mover waits 2 ticks. | 128 | 253 to 372, and one of five stuck |
| That, with 0 instead of 0.2 | 128 | 12 to 56 conflicts in three of five |
| That, without the longer wait | 128 | Over 120 conflicts in all |
| That, without the bits, at 0.3 | 128 | 26 to 46 conflicts at tick 450 |
| The rule with bits, 0.3 of the growth of a tie's weight and half the noise (chosen) | 128 | 106 to 261, and one of seven stuck |

The wrong guess was that following is enough. A move then reaches the neighbours' neighbours three ticks late, and so many cells move at once that the search never
cools. The weights of the ties are what damps it.

## Privacy

The bits are a yes or no about values that the sender has shown on that link, and go only to the other end of the tie. Bits about the receiver's values would
have been as useful, but would show which of them are in the sender's list without the sender holding them. A channel that the mover has shown and the partner
has not counts as blocked, and one that neither has shown counts as free, so both lists are still explored within the budget.

## In the product

`python -m benchmarks.lanes`, one run each, on a shared machine.

| Step | `port-copies`, seed 1 | A town with own copies | With copies at other operators |
| --- | --- | --- | --- |
| Before | 42 conflicts at tick 160 | 20 conflicts at tick 430 | 460 ticks |
| Answers | 12 to 16 conflicts at tick 160; 560 to 1,060 ticks | 10 conflicts at tick 440 | |
| Every cell of an own chain moves the whole chain | | 56 conflicts at tick 440 | |
| Only the first cell of such a chain does | | 370 ticks, as the plain town | |
| Less noise, and slower weights of ties | 408 ticks. Seed 2: 240. `port-tables`, held out: 312. | | 216 ticks, against 264 for the plain town |

The third row failed because each mover counted the violations of all its followers, so the two ends of a constraint raised its weight at different rates. Duplex pairs
had the same fault. The last row also has the wider lanes that landed meanwhile.

The answers cost about 30% of a port's CPU time in the lanes. That time is about 0.7 ms for each cell and tick at any lane count up to 512, nearly all of it the overhead of NumPy calls.

## Open

- Answers can circle among three cells that are all tied to each other. One update in 32 forwards none, which ends that slowly. No workload has such a cycle.
- A hub with many masts cuts a port to 256 or 512 lanes.
