# The arrays of the lanes

Status: replaced by [bit-sliced-lanes](bit-sliced-lanes.md). A cell's tick took about two thirds of the CPU time at 4,096 lanes and about as much as before at 1,024, on a busy machine. The aim of 40 µs a frame is missed by a factor of two to three.

This continues [town-cost](town-cost.md). [lane-tail-and-retuning](lane-tail-and-retuning.md) has the move rule and the root's decisions.

## Problem

A cell's tick took 630 µs at 1,024 lanes and 1,780 µs at 4,096, in a study that timed the NumPy calls. A rule over three cells took one Python call for each lane, and a hub's
cell paid for each frozen edge in each lane. Every item renumbered its channels, so each receiver translated each item for each edge. A member at rest sent its lanes in every wave.

## Roofline

A town's cell has about 18 edges and 8 channels, and sends 7 frames a tick. About 15% of its lanes choose in a tick. With warm caches on a 2.8 GHz Xeon:

| Work | Cost |
| --- | --- |
| Finding the conflicts: a shift and an OR for each edge and lane | 6 ns a lane |
| A choice: gather the codes and the rows, weight and sum them, take the least | 200 ns, or 30 ns a lane |
| About 100 NumPy calls of 1 µs | 100 µs |

That is 140 µs at 1,024 lanes and 250 µs at 4,096. The measured times are four times as long. All 32 virtual CPUs were busy, which made the same calls 1.5 times slower, and a process
that runs a whole town finds each cell's arrays and most of NumPy's code outside its caches. At 16 lanes a tick still took 338 µs, so a call costs over 3 µs there.

## Decision

| Change | Reason |
| --- | --- |
| A cell numbers its channels in the order of their first use, and an agent keeps one matrix of those codes. | No translation. All items of a tick are unpacked in one operation. |
| Four bits for each lane, and one datagram for each neighbour | Half the bytes |
| For each edge and lane, a mask of the neighbour's codes that conflict with the own value | One shift finds the conflicts, for every type of rule over two cells. Above 64 codes the table is read instead. |
| Frozen edges are summed once for all lanes. | A hub's cell costs as much as any other, and no longer reduces its region's lanes. |
| Rules over more cells are arrays, evaluated in the lanes that move or may have a conflict. | See [the stalls](../bugs/search/intermodulation-lanes-hang.md). |
| The lanes that move are drawn before the costs, and the arrays are by channel and lane. | Fewer lanes, and long last axes. `min` over 8 columns took 22 µs, and over 8 rows 2 µs. |
| The shared weights are raised in every third step. | In the model that changes the ticks by a factor of 1.01 ± 0.05. |
| An edge's weight in a lane is a count in one byte. | A quarter of the memory |
| A member at rest repeats its item after 1, 2, 4 waves and so on. | No frames at rest, and a loss is still repaired. |

## Each step

`benchmarks.lanes` on one `disk` town, in µs for a cell and tick, including the decoding and the delivery of items. These are single runs on the busy machine, and repeats differ by 30%.

| Version | 1,024 lanes | 4,096 |
| --- | ---: | ---: |
| Codes and masks, with the previous move rule | 580 to 700 | 1,560 to 1,940 |
| Movers drawn first, arrays by channel, no weights in a lane | 440 to 640 | 1,110 |
| Shared weights in every third step | 480 | |
| With the weights in a lane again, as bytes | 570 | 1,000 to 1,250 on hard towns |

The previous arrays cannot run in this benchmark, and their 630 and 1,780 µs are from another day and load. Over 40 towns on the air, a frame took 49 to 174 µs without its transport,
and the median town 11.9 CPU seconds. The median `disk` town took 57.

Real processes under the reference WAN, five processes on five cores of the busy machine, one run each. Both versions are whole revisions, so they also differ in their frames and regions.

| Input | Before | After |
| --- | --- | --- |
| A `buildings` town on the air, held out | 25 s, 53 CPU s | 8 s, 12 CPU s |
| A `shadowing` town on the air, held out | 17 s, 41 CPU s | 20 s, 41 CPU s |
| A `disk` town on the air whose nearest solution retunes 109 of 122 cells | No verdict in 100 s | No verdict in 100 s |
| One `metro-slots` from nothing | Not run | 57 s, 126 CPU s |

In the third row the tick was 0.11 to 0.14 s until the spaces started, and then 0.3 s.

## Failures and wrong guesses

- **Wrong guess: the dense part is the cost.** The first version removed the translation and gained nothing measurable. Its time was in six passes over all edges of each
  conflicted lane, in 64-bit indices, and a fifth to a third of the lanes have a conflict early on.
- **All cells of an agent in one operation** was not built. An agent of a town has 1.5 cells, which are neighbours, so it would save at most a third of the calls. They would also have to
  move at once, which took 1.06 ± 0.06 times the ticks in the model. It would pay for agents with many independent members, as in a metro.
- **Bit-sliced lanes** were only estimated. They find conflicts at a similar cost, but a choice needs real weights, and the conversion to bytes costs more than it saves.
- Rows of 28 bytes are gathered three times as slowly as rows of 32, so short lists are padded to eight columns.
- Folding the weight of a lane into the row index would save about 30 ns for each choice, and was not built.

## Remaining distance

A tick takes four times the roofline, and the profile is flat: no line has over 12%. Only fewer calls would help, by batching the cells of large agents.
