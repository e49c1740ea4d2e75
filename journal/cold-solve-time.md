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

## The tail of additions

One of three streams of 154 additions had a p99 of 0.67 s, against a limit of 0.45 s. The p99 of so few is the second slowest.
In the simulator, 6,000 additions to `many-hubs` with 2,000 operators had a p50 of 0.132 s and a p99 of 0.435 s. Of 38 consecutive streams of 154, three had
0.46, 0.48 and 0.54 s.

One lost segment gives 0.44 s, and 3.5% of the additions had one. Thirteen took over 0.47 s. Four of them, at 0.73 and 1.04 s, fit two losses exactly.
Eight were within 0.3 s of another addition by the same operator, whose connection to the leader they share, and one is unexplained. This is inferred from the
times, and no message was traced. Nothing was changed.

One real stream of 313 additions at 20,000 operators had 0.141, 0.443 and at most 0.631 s. It was stopped before verification. An earlier run reached its
limit of 110 s without a result.
