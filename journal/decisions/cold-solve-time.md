# Why cold solves are slower than in 0.2.0

## Problem and result

Cold solves of 20,000 operators must take at most 1.25 times those of 0.2.0 (a9e4e19). **That is missed on all three workloads.**
Seconds for seeds 11, 12 and 13, alternating on one 32-core virtual machine, with `chanmesh run` and verified answers. "Now" is 5765d03 merged with e6015e9.

| Workload | Now | 0.2.0 |
| --- | --- | --- |
| `medium` | 8.46, 7.14, 7.85 | 4.83, 4.45, 4.43 |
| `tight` | 12.25, 14.43, 13.22 | 8.48, 8.31, 10.21 |
| `duplex` | 22.14, 16.65, 20.67 | 10.65, 9.26, 11.40 |

0.4.0 was not in this series, so it does not show what the two kept changes gain.

## Where the time goes

`python -m benchmarks.timeline`, seed 1, one alternating run each, before any change. These runs, and the experiments below, were not verified.

| 26ad917 against 0.2.0 | `medium` | `tight` | `duplex` |
| --- | --- | --- | --- |
| Solve, s | 9.4; 5.7 | 12.9; 7.2 | 22.1; 10.9 |
| Until the last vote, s | 5.0; 4.4 | 9.2; 6.0 | 19.1; 9.7 |
| From then to the last report, s | 4.4; 1.3 | 3.7; 1.3 | 3.0; 1.2 |
| Thousands of frames | 254; 260 | 612; 478 | 1,705; 773 |
| Thousands of steps | 155; 183 | 442; 342 | 1,042; 584 |
| Thousands of commits | 40; 22 | 50; 41 | 61; 61 |
| CPU seconds in the event loops | 93; 71 | 220; 116 | 504; 197 |

- **The epoch's commit.** P12 needs an epoch on the agent's disk before it is reported. The disk did 6,000 to 11,000 of these commits a second,
  so they took 2 to 3.3 s, where 0.2.0 delivers its answers in 0.9 s.
- **The decision** takes the leader 0.9 s instead of 0.3 s. Its profile is flat: the commit rule, the member records, the log, presence and the registry.
- **Frames.** `duplex` is the cost of narrow nogoods ([search-chains.md](search-chains.md)). A frame costs 295 µs against 255, so their number is the gap.
- **The tail** of `tight` is one chain of backtracking among hubs. With 4,000 simulated operators the solve took 4.4 to 6.4 s, against 2.9 s in one run of 0.2.0.
- **Timers.** A solve that passes 8 s acknowledges every link and stores its rows: about 100,000 steps and 6,400 commits in `tight`.

In a sampled profile of `duplex` at full size, on six loaded cores, the search is 17%, receiving frames 15%, and the checks of a step that no frame
needs 7%. No part of that profile points to the overload fix, but no run was made without it.

## Kept

| Change | Gain by itself | Cost |
| --- | --- | --- |
| New stores have pages of 1 KiB | The epoch's commit writes 15 KiB instead of 23 to 25. In `medium` its peak rate was 15,500 a second, against at most 11,300 in any run with 4 KiB. | CPU for a commit of 3,000 rows: 52 ms instead of 38. For one row of 10 MiB: 65 ms instead of 26 to 44. Ten rows: the same. |

Two solves of `medium` took 6.8 and 7.6 s with small pages, and 10.5 and 11.0 s without. That overstates the gain: the host was contended, and the
second pair was already 1.7 s behind at the last vote. [storage.md](storage.md) had found no gain from small pages, for commits of one row.

## Reverted

5765d03 let a cold solve count from level 1, not 0.5. In `tight` with 4,000 simulated operators and two seeds, that gave 360 requests instead of 1,490, and 4 to 5% fewer frames.
Five overfull sets of 12 cells were refuted in 2.3 to 3.2 s instead of 1.6 to 2.4 s. Its disclosure was measured only afterwards: a neighbour saw 75% of a list in
`overfull-subset` instead of 61%, and 55% in `overfull-distances` instead of 45%. Privacy comes before so small a gain. The comparison with 0.2.0 was made with it.

## Not kept

Real figures are of seed 1 at full size, one run each, and several variants shared a cluster. Simulated figures vary by 10% between seeds.

| Idea | Result |
| --- | --- |
| The receiver defers frames that start or end no conflict, until its process has spare time | `tight` 12.0 against 12.1 s, and `duplex` 22.6 against 21.5 s. Steps fell by 9 to 14%, and CPU time hardly changed. |
| The sender withholds a value for 0.6 to 2.5 s from each neighbour whose conflict it neither starts nor ends | `duplex` sent 40% fewer frames, and took 27.6, 30.0 and 34.4 s. `tight` took 15.7 to 24.1 s against 12.3. |
| Counting from four times a change's level | 15 requests in `tight`, but overfull sets of 30 cells took 11 to 13 s instead of 3 s. |
| More than four open dead ends at an agent with many cells | Real `duplex`: 1,645,000 frames against 1,705,000. Simulated at 8,000: 321,000 against 303,000. |
| Whole ejection chains to improve the SAT solver's model | With the previous idea, 2,030,000 real frames. |
| No promotions | Simulated `duplex` at 8,000: 265,000 frames with and without, on one seed. It gained up to 18% on another. Not tried on hard instances. |
| A conflict costs less if the lower neighbour has held a value that fits | Simulated `duplex`: 2%, 7% and 19% fewer frames, and once 6% more. Not tried on hard instances. |
| `chanmesh run` polls the status every 8 s, not twice a second, because it lists 20,000 changes | `medium`, seed 11: 8.17 s against 8.46 s, on another machine. |

The wrong guess behind the second idea was that a neighbour without a conflict does not need the value. It probably needs it at its next
move or dead end, which then waits for the withheld frame. Votes also rose by up to 110%.

Not built: writing each store's log in advance, which only moves the cost into the start-up, and a short path through `Agent.step`, for at most 7%.

## A second attempt

**The limit is still missed on all three workloads.** 31ad460 against a9e4e19, alternating on one quiet 32-core machine, on the unseen seeds 9101 to 9103, with all 16 results verified.
The series reached its time limit before the third seed of `duplex`.

| Workload | Now, s | 0.2.0, s | Ratio |
| --- | --- | --- | --- |
| `medium` | 6.3, 6.0, 6.6 | 5.6, 4.8, 5.1 | 1.13, 1.26, 1.29 |
| `tight` | 10.0, 11.0, 12.7 | 8.1, 7.5, 8.0 | 1.23, 1.48, 1.59 |
| `duplex`, two seeds | 21.8, 23.4 | 10.8, 10.9 | 2.02, 2.14 |

The first series had other seeds and another machine, and the search and the core changed too, so the difference between the two is not the gain of the changes below. `duplex` is no faster, although
it sent 1.37 and 1.39 million frames, and seed 1 had sent 1.6 million. Why was not examined. The untimed start-up took 34 to 37 s against 28 to 31 s.

### The floor of `medium`

Seed 1 at 8f05d89, quiet and at full size, with a sampling profiler:

| Seconds | Limit |
| --- | --- |
| 0 to 2.4 | CPU: all 30 event loops build their links and choose. |
| 2.4 to 4.1 | The disk: 20,000 votes at 15,000 a second, and the last lost segment. |
| 4.1 to 5.3 | The leader: 0.7 s for its step, at 33 µs a member, and the registry's 60,000 rows. |
| 5.3 to 7.2 | The disk: 20,000 epochs at 13,500 a second. |

The stores alone, with no agent, reach 15,000 to 18,000 such commits a second. So the disk and the leader take 4.8 s in series, which is all of 0.2.0's time, and the limit would
leave 0.8 s for the search. Operators with a disk each would not wait for the two queues.

**The load is balanced.** The 30 event loops used 3.5 to 3.8 CPU seconds each in `medium`, and 16.3 to 17.4 in `duplex`, where nearly all were saturated until 15.6 s. The guess that the
largest hub's process decides the time was wrong.

### Commits

9,000 stores on 30 processes of a quiet machine, with rows of the usual sizes, two runs each. The second group is from another machine. A commit adds 6 KiB to the log, for 2.2 KiB of rows,
and the disk writes 14 KiB, with the inode.

| Variant | Thousands of votes a second | Of epochs | Write requests |
| --- | --- | --- | --- |
| **Four threads** | 16.8, 16.0 | 15.8, 15.2 | 3.9 |
| Twelve threads | 11.3, 10.9 | 10.7, 9.8 | 3.9 |
| `posix_fallocate` on the log | 16.0, 17.7 | 15.1, 15.7 | 3.0 |
| 22 KB of log written in advance | 20.3, 21.5 | 17.4, 20.2 | 3.0 |
| **Four threads** | 17.9, 17.4 | 16.1, 16.0 | 3.9 |
| Three; two; one | 17.0, 16.7; 15.3, 13.7; 11.6, 12.4 | 14.6, 15.5; 13.2, 12.5; 11.8, 11.7 | 4.0 |
| Three, with pages of 512 bytes (one run) | 16.2 | 15.4 | 3.9 |

Writing the log in advance would save about 0.5 s. It was not kept, because it only moves work of a new store into the untimed start-up.

### Kept

The cheaper step and the skipped collections are in [frames.md](frames.md#where-the-300-µs-of-a-real-frame-go).

| Change | Gain by itself |
| --- | --- |
| The SQLite registry sorts keys, not (key, row) pairs | 26 ms instead of 106 ms for the decision's 60,000 rows, in one run. |
| `chanmesh run` waits 0.1 ms longer between two statuses for each listed change, so 2.5 s in a first solve at full size | Not measured alone. The trial above suggests 0.3 s. It changes the measuring command, and 0.2.0 still polls twice a second. |

### Value ordering in `duplex`

None was kept. These runs have real engines, hops of 65 ms and no CPU time. A figure is thousands of frames, and seconds in brackets.

- *History:* a conflict with a lower neighbour costs double, or five times, unless that neighbour has held a value that fits. Under an offset it also costs one conflict for each of the cell's constraints.
- *Model:* repair goes on after a failure, the SAT solver keeps the cells whose best alternative costs most, and whole ejection chains improve its model.
- *Mirror:* after an offset's unary nogood, the refuted channel's duplex partner comes last.
- *Deferral:* a value that violates an offset goes to that neighbour first, and to the others once it fits, or after 0.45 s.

| 10,000 operators | Seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| Unchanged | 440 (8.3) | 409 (11.0) | 468 (10.1) |
| History | 472 (6.5) | 307 (6.3) | 433 (10.5) |
| History, model | 471 (11.4) | 310 (5.5) | 457 (12.5) |
| History, model, mirror | 408 (7.7) | 309 (5.1) | 339 (8.1) |
| Deferral | 277 (11.4) | 260 (7.0) | 314 (17.3) |
| History, deferral | 295 (7.8) | 312 (16.3) | 308 (11.6) |

At 20,000 operators, history sent 1,570 (9.2), like a real unchanged run, and with deferral 1,235 (9.7). Twice the operators send over three times the frames, because a hub has 50 cells at any size, so
each has twice the constraints. 3,500 operators with at most 12 cells have nearly that density, and there the gains vanished:

| 3,500 dense operators | Seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Unchanged | 389 (6.9) | 294 (3.6) | 474 (6.6) | 334 (4.2) |
| Fivefold history | 262 (4.8) | 292 (3.3) | 501 (7.3) | 408 (5.4) |
| The same, without the offset's cost | 231 (3.1) | | 505 (5.8) | 333 (4.7) |
| Fivefold history, model | 380 (6.9) | | 480 (6.2) | 308 (4.8) |
| Fivefold history, mirror | 408 (11.2) | | 425 (6.1) | |
| History, model, mirror | 419 (8.8) | 417 (5.2) | 441 (7.7) | 298 (3.8) |
| History, and a lasting cost for each nogood that named the channel | 441 (8.7) | 370 (6.9) | | |

On two more seeds, "history, model, mirror" sent 425 and 458 against 364 and 459.

Two thirds of the nogoods involve an offset. A hub learns that a neighbour lacks a channel's partner only by holding that channel, and each try disturbs the cell's other neighbours, whose dead ends start the same at other
hubs. That cascade nearly sustains itself, so any change to the order moves one run by 20% either way. With no CPU time, 9 s of search and 3 s for the decision are already at the limit of about 13 s.

## The tail of additions

One of three streams of 154 additions had a p99 of 0.67 s, against a limit of 0.45 s. The p99 of so few is the second slowest.
In the simulator, 6,000 additions to `many-hubs` with 2,000 operators had a p50 of 0.132 s and a p99 of 0.435 s. Of 38 consecutive streams of 154, three had
0.46, 0.48 and 0.54 s.

One lost segment gives 0.44 s, and 3.5% of the additions had one. Thirteen took over 0.47 s. Four of them, at 0.73 and 1.04 s, fit two losses exactly.
Eight were within 0.3 s of another addition by the same operator, whose connection to the leader they share, and one is unexplained. This is inferred from the
times, and no message was traced. Nothing was changed.

One real stream of 313 additions at 20,000 operators had 0.141, 0.443 and at most 0.631 s. It was stopped before verification. An earlier run reached its
limit of 110 s without a result.
