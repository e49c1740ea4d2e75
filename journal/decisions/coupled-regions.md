# Coupled regions

Status: replaced by [soft-boundaries](soft-boundaries.md).

This continues [separate-regions](separate-regions.md), and replaces its pending neighbours, its repeated releases and its merge after two of them.

## The problem

Linked towns have about 46 constraints with each other. A cluster ignored those with unsolved towns, took solved towns as frozen, and released the constraints that
became heavy. The other town was then searched again, and two such results merged the towns for good. `linked-sectors` had no verdict in 200 s with seven towns.

## The model

A run of 21 towns costs minutes of all cores, so the rules were compared in a synchronous C++ model, extended from that of the beams study. It has the lanes of 0.6.0,
waves of 10 ticks of 0.1 s, 15% late frames, one region for each town from the start, no rural cells and no spaces. A repair starts 4 s after its cause.
The inputs are the 21 towns of the districts of `linked-disk` and `linked-sectors` with seed 1. Without their links, the slowest towns need 15 and 27 waves.
CaDiCaL needs 35 s for the whole `sectors` district. Each figure is one run in simulated seconds, with 512 lanes.

| Edges between towns | `disk` | `sectors` |
| --- | --- | --- |
| As before: ignored while pending, then frozen, and released at a weight of 40 | >120 | >120 |
| Released at 10; at 3, and four times later for each earlier release | >150; >150 | >150; >150 |
| Released at 10, and four times later for each earlier release | 57 | >150 |
| That, with kept weights; without restoring; with released edges as a bias | 93; 89; 89 | >150 each |
| Frozen at the neighbour's best lane, which it publishes in each wave; no region ends | 80, 32 | >150, >150 |
| **Coupled: lane i reads the neighbour's lane i.** A solved region ends, and its edges can be released | 64 | >150 |
| Coupled. A solved region ends, and a heavy edge wakes it | 44, 42 | >150, >150 |
| **Coupled, and no region ends before all are solved** | 51, 57 | 65, 134; later >150, 77, >150, >400 |

Every rule that hands a conflict to a frozen neighbour failed on `sectors`: each repair caused about one more. Coupling lets both ends of an edge move, and still selects
the lanes of each town by that town's cost, which is what a merged region loses.

### The towns that stay stuck

With coupling, 18 to 20 of the `sectors` towns are solved after 40 s. The others stay unsolved while all their neighbours rest. A neighbour gives way where it has a free channel,
but the selection on both sides removes the lanes in which it would have to find another solution.

| Remedy | Lanes | `sectors` |
| --- | --- | --- |
| **Isolation: after 25 unsolved waves, ignore the coupled edges until solved** | 512 | 120, 127, >130, >130 |
| The same | 256 | 58, and three times >300 |
| After 15 waves | 512 | >200. Three open towns became 18. |
| After 40 waves | 256 | 134, 226, and twice >300 |
| After 25, with the ignored edges as a bias | 256 | 201, 214, and twice >300 |
| After 25, and for 12 more waves once solved | 512 | 66, and three times >200 |
| Ignoring only the heavy coupled edges | 256 | 117, and three times >300 |
| Coupled edges weigh 3 times; 0.3 times | 512 | >150 twice; >130 three times |
| Their weight halves every 10 unsolved waves; every 5 | 512; 256 | 220, and three times >130; 144, and three times >300 |
| The town with more unsolved waves ignores the edge for good; weighs it less | 512 | >200 in all eight runs |
| A restart every 30 waves | 512 | >290 twice |

**No remedy is clearly better than another.** Isolation was kept because it needs nothing from the lanes, and because its traces show the stuck town changing, where the others keep
the same one for minutes. The product isolates after 35 waves, since its waves have fewer ticks. Wrong guess: a lasting priority of the harder town would end the chain, as it does in backtracking.

## The rules

The manual of commit aec78cf9 has them. A cluster still releases its frozen edges, because a hub's cell would otherwise bring hundreds of sparse cells into regions.
A repair never releases a neighbour that it finds in conflict or in a region, and wakes that instead. So no counter of releases is needed.

### Ending together

| Rule | Result |
| --- | --- |
| Once its neighbours are solved, a region copies its best lane to all lanes, and ends after a further solved wave | Two towns with one common solution: 5 of 10 seeds failed, and 4 of 20 with one more wave, mostly with results that conflicted. Each region had a solved lane, while in every lane one of the two had the conflict. A contradiction over two clusters took 20 to 114 s and up to 66 regions. |
| That, and every lane must be without a conflict | The two copies kept disagreeing, and one seed of 24 had not ended after 30 s. |
| **Both keep their first lane while it has no conflict, and hand that over** | All 24 seeds end after one search of each town. The contradiction takes 18 to 48 s in five seeds, with the test's short thresholds. |

A merge first followed a count of isolations. A contradiction rarely caused one, because each cluster kept finding solved lanes. It now counts the failed waves after a first solution.
The limit grows with the number of coupled regions, so that a pair merges soon and a town among 30 others only after 300 waves.

### After a handover

On `celar-graph03`, a cluster's correct result was followed by 27 small regions and 6 s of repairs. A request of counting arrived after the handover and moved two solved cells, and
the repairs of that one cluster were coupled and waited for each other. Counting now leaves a fresh result alone, and regions of one cluster merge as before.

## Full size

20,000 operators on 32 quiet cores, seed 201, timed from the first save. This version had neither of the three changes below. **All three runs timed out.**

| Input | Timeout | Clusters | Solved by then | Largest region |
| --- | --- | --- | --- | --- |
| `hubs-sectors` | 130 s | 58 | 27 | 178 cells |
| `linked-disk` | 150 s | 70 | Few | 235 cells |
| `linked-sectors` | 170 s | 72 | 32 | 139 cells |

| Phase | Waves | Cause |
| --- | --- | --- |
| Until 15 s | | The saves and the first values |
| Until about 55 s | 5 to 14 s | About nine regions form in each town and merge, while backtracking and counting go on |
| Until about 90 s | 3 s, with ticks of 0.33 s | The lanes: about 0.15 CPU seconds for each town and tick, of which under half is in the lanes themselves |
| After that | 5 to 30 s | The spaces started in every town, and logged 0.7 to 2 million nogoods |

The towns of `linked-disk` had only 16 to 20 waves in 135 s. So CPU decides these inputs, and three changes followed. None was measured at full size or by itself.

1. The spaces of a global attempt wait while the tick exceeds 0.25 s, for up to 1,200 ticks. Counting waits for 20 waves on a busy CPU.
2. A resting region moves in every third tick on a busy CPU. It had cost as much as a searching one, because some lane of each cell changes in every tick.
3. The rest is as long as the region has coupled cells, plus 8 waves. All 27 solved towns of `hubs-sectors` had rested on.

## A district from nothing

`hubs-sectors` with 13 areas on six cores of a busy machine, after those three changes, was stopped at 255 s. Eight towns were solved by 120 s, and five were open at the end.
With four towns it took 72 s. The two traces showed three more causes.

| Finding | Change |
| --- | --- |
| The towns released their edges in waves 13 to 29, and most were solved a few waves later. Those edges led to cells whose channels were arbitrary. | From nothing, the threshold is a quarter as high, and a cell with 48 frozen edges releases them at once. |
| Repairs released nothing at first. They were therefore harder than the first search: two were unsolved after 33 waves, one with 200 cells, among 34 small regions at one time. | A repair releases every edge whose conflict has not returned. A contradiction between a town and four hub cells is refuted in 44 to 62 simulated seconds. |
| At wave 45 the threshold is 6, so a region can wake a solved neighbour as soon as that has ended. | The threshold of an edge to a solved cell starts anew. |

With those three changes, the same district on six cores of a busy machine **had no verdict in 270 s.** Every first search had ended by 255 s, with ticks of about 0.3 s throughout.
But at least six solved towns were then repaired, each over most of its cells and for 16 to 36 unsolved waves, and two of those were open at the end. So those changes showed no gain by themselves.

### Why solved towns were searched again

The same district ran on 15 shared cores, with a log of each region's start, each handover and each move of a solved cell. Times are from the first region.
The first searches had all ended by 112 s, and the run had no verdict in 240 s. The checkpoint caused none of the repairs: the batch's search had no restart, no detached
member and, until 133 s, no rebase. The causes were in `hard_regions/driver.py`.

| Cause | Trace | Change |
| --- | --- | --- |
| The suspension of backtracking had ended when a late conflict reached a solved cell. Backtracking moved that cell, and its neighbours followed. | Within 2 s of another town's handover at 112 s, a town had 18 moves. Its repair had 104 cells. | A solved cell's new conflict suspends backtracking for 10 s, so the other end moves. |
| The decision that backtracking makes every 30 s moved a solved cell, while the region that had solved its conflict was resting. | One region was solved at 52 s and rested until 76 s. The decision came at 70 s, and the repair that it caused changed no cell. | That decision waits 120 s while a solved cell has a conflict. |
| A released *rule* between a town's cell and another cell of the same hub started a repair at the solved cell. Only constraints were left to the unsolved end. | That repair took 70 cells and 26 s, and changed only the hub's other cell. | The unsolved cell of the rule moves first. |
| The step of a handover looked for conflicts in the candidate that it was about to replace. | Two cells started a repair in the step of their own handover. | That step starts no region. This change has no test of its own. |

Two effects then multiplied the cost, and neither was changed.

1. The repair of 104 cells and a coupled region of 135 rural cells each had a solved lane from 122 s on. Their first lanes kept getting conflicts, so neither had ended at 240 s.
2. From 142 s on, 29 other attempts started regions in two solved towns, from the committed channels. Those are presumably the changes of members that had left the batch after
   failed completions. That run did not log the reason.

| Code | Verdict | Repairs started in the batch's search | Solved cells that backtracking moved there | Other attempts with regions |
| --- | --- | --- | --- | --- |
| Before | None in 240 s | 23 | 67 | 29 |
| After | Solved and verified in 199 s | 2 | 1 | 0 |
| After, repeated | **None in 240 s** | 51 | 11 | 0 |

Each row is one run on a busy machine, and the last 60 s of the first overlapped with the start of the second. So they do not show that the district is solved sooner.
In the second run, the one remaining move caused a repair of 144 cells that changed none, and took 12 s. Its cause was not traced.

The third run failed in another way. All towns but one had handed over by 110 s. That town's cluster was coupled to a region that a hub's cell had started at 63 s,
which rested with 238 cells and then grew to 730. The cluster had a cost of 2 at 65 s, and solved lanes from 138 to 169 s, but the two never ended together.
By 186 s it was merging, and it had 1,008 cells at the end. Of the 51 repairs, 48 were solved cells that an unsolved region needed, and many of those stayed at one cell.
Two members left the batch, each after 8 failed completions and 43 idle seconds. So the next cause is the large region around a hub's cell, which both failed runs had.

## Other inputs

Simulated seconds in `tests/support/search_network.py`, one figure for each seed. *Now* includes the new lanes and spaces, and an early start after six dead ends.

| Input | Before | Now |
| --- | --- | --- |
| `celar-graph03` | 12.3, 8.8, 22.8, 20.2, >15 | 14.0, 20.8, 15.9, 12.5, 15.8 |
| `DSJC125.1`, 5 colours; `queen7_7`, 7 | 14.6, 16.1; 7.2, 8.4 | 11.4, 14.8; 6.0, 6.0 |
| `GEOM40b`, 33 colours | 12.1, 16.7 | 12.5, 19.6 |
| `rlfap-2-f24` | 9.1, 2.5 | 7.6, 2.5, and in the first 5,969 channels shown against 3,488 |
| `myciel3`, 3 colours; `private-graph` as a change | 17.2, 17.4; 13.3, 13.0 | 16.7, 16.2; 12.3, 11.3 |
| `chain-halves` | 10.9, 10.4 | The same |

The end of coupled regions costs about five waves, which is 3.5 s of the slowest `celar-graph03` run.

## Open

- A merged region does not split, and a town that is coupled to ten others merges with all of them at once.
- A release is permanent within one search.
- A repair still grows over most of its town if its first cell has no free channel.
- Two coupled regions that are both solved can fail for minutes to agree on their first lanes.
- A resting town is not committed, so a first night of linked towns commits them together.
