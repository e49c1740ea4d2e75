# A maximum distance, forbidden ranges, receivers and wide band plans

Status: adopted.

## Problem

Four needs of real sites could not be stated: two cells within one radio's span, a cell that avoids a television channel, products that matter only at
receivers, and a LoRaWAN plan with two interleaved rasters. A wireless microphone with 470 to 608 MHz at 25 kHz has 5,521 channels, over the limit of 4,096.
The only way round the first three was a precomputed table.

## Forms

Every search technique reads a rule through `get_conflicts`, so a new form needs that, a linear or lazy encoding, a penalty for the lanes, and the
checkers' own definition.

| Need | Options | Choice |
| --- | --- | --- |
| Ranges | Expand the text to `tuples`. This needs no solver work, but two ranges of 241 channels give 58,081 rows, the listing shows only a count, and a channel that a later plan adds inside the range is silently allowed. Let an item of `tuples` be a pair, which every reader of `tuples` would have to follow. | A second field, `ranges`. A reader that knows only `tuples` sees fewer conflicts, which is sound in counting. It is omitted when empty, so stored digests of terms do not change. |
| Receivers | Compare the products with transmitters and receivers. In the reported case the right answer has a product 1 MHz from a transmitter, so that rule refutes it. | With `receivers`, only those are compared. A second rule covers the transmitters. |
| Maximum distance | Pairwise clauses are quadratic in the lists. | A ladder of "some cell has at least this channel" variables, which is linear. |
| Interleaved bands | Split them into bands that do not interleave, which gives a band for each channel. | Keep them, in at most 16 layers. Bands share no channel, so containment is a count of intersections by the Chinese remainder theorem. |

A usage bound assumes that any cell of an `intermodulation` makes products. With receivers it would be unsound, so the search derives none, and the
audit refuses one.

## Lists of 16,384 channels

8,192 would not cover 470 to 694 MHz at 25 kHz. The higher limit exposed costs that the work budgets did not count. The figures are from
`tests/agent/test_limits.py` on a busy machine, one run each: a save, a what-if, a refutation, a restart and two audits on real processes.

| Cause | Before | After |
| --- | --- | --- |
| Counting mapped all pairs of channels for a vertex beside a tied group, and estimated that only for a vertex inside one. | One step of over 3 minutes | Such a vertex is not counted |
| A failed search for a tied cell's image was free, and the budgets of pruning and repair ignored the width of a mask. | Longest step 7 to 14 s | 1.9 s |
| The audit excluded an offset's channels only from the own side, 64 for each model. | 56 to 91 s for each `intermodulation` case | 8 s |
| The audit filtered the receivers' sums in its innermost loop. | 149 s for 64 cells | 56 s, before the row above |

Two guesses about the second row were wrong. Bisection in place of masks, and a weight of 4 for each mapped channel, left steps of 7 to 10 s, because
the time was in the images that fail near the end of a list.

| Case at the limits | Whole test | Longest step |
| --- | --- | --- |
| `max_separation` of 10 full lists | 7.7 s | 1.0 s or less |
| 1,024 rows of ranges over two full lists | 7.3 s | 1.0 s or less |
| 64 cells with receivers, two transmitters | 8.2 s | 1.0 s or less |
| 32 cells with receivers, three transmitters | 6.5 s | 1.0 s or less |
| A shared `max_separation` | 10.3 s | 1.0 s or less |

The local check of `validate` and a what-if encodes every pair of channels, so it called a three-cell document with one long list too hard. It now falls
back to bounded backtracking. That keeps each cell that has a channel, so it never proposes a retuning that the SAT solver would have avoided.

## Checks

`tests/search/test_site_rules.py` compares each solver, encoding and the audit with an enumeration. The simulator's generator does not draw these forms,
because that would change the instance of every seed. With a generator that drew them for half of all entries, 300 seeds without faults and 120 with
faults broke no promise.

## Limits

A cell with over 4,096 channels gets no lanes under a rule of three or more cells, because the penalty tables are quadratic. Counting does not use
the rows of `ranges` to guess slots.
