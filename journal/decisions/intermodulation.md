# Three-transmitter products and a guard distance

## Problem

The rule forbade only 2a - b == c. With 610000, 611000 and 614500 in use it allowed 613500, and with the first two 612025.

## Encoding

One clause for each violating set of four channels is cubic in the number of channels: by calculation, about 2.7 million for 320
channels without a guard. It was not built. a + b - c - d is (a - c) - (d - b), so the rule says that differences are distinct, as in a
Golomb ruler, and there are only quadratically many pairs. Two pairs with the same lower or upper channel give no product, which one
selector for each window of differences expresses.

Clauses for 8 cells, without the cardinality constraints:

| Channels | Distance | Two transmitters | Three |
| --- | --- | --- | --- |
| 32 | 1 | 496 | 784 |
| 320 | 1 | 28,000 | 53,920 |
| 320 | 4 | 180,642 | 408,314 |

The first two versions were wrong for cells that share a channel: a + b - a lands on b, so a repeated channel excludes any close pair,
and a second repeated channel. Comparing the clauses with the definition on every assignment of small instances found both.

The checkers use another formulation, sums over pairs of cells, which the audit's step checker and both central solvers share.

On real processes, with 320 channels and distance 4, 10 cells were solved in 0.3 s. 11 cells were undecided after 25 s: near its
capacity, the rule is as hard as finding an optimal Golomb ruler.
