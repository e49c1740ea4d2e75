# Separate regions, and a boundary that cannot block one

Status: built, and partly replaced by [coupled-regions](coupled-regions.md): no region ignores a pending neighbour or merges after two releases any more.

This continues [search-regions](search-regions.md) and [on-air-towns](on-air-towns.md).

## The problem

A first night of 20,000 operators, with 40 towns and 1.5% of its channels in conflict, had no verdict from 0.6.0 after 600 s and 12,000 CPU seconds.
CaDiCaL needs 34 to 109 s for such a network. The generators had no cell with many constraints outside its town, and no constraint between towns,
so the matrix never showed it.

A study traced it on real processes, under the reference WAN, on 12 cores of a shared machine, with one verified run for each figure. Its inputs
came from other generators: towns of 50 to 170 cells, a third of them with 1 to 6 hub cells, and easier clusters with up to 73 neighbours in other clusters.

| Cause | Evidence in the study |
| --- | --- |
| 1. Regions merge through hub cells, so one lane must solve 4 to 8 towns. | 146 of 195 outside hub cells bordered two towns or more. A district of 12 towns had two regions of four towns, and 9 towns open at 129 s. Another had eight towns in one region of 1,190 cells. 24 linked clusters had regions of up to 807 cells, and 22 open at 95 s. |
| 2. A region is unsatisfiable with its frozen cells, and neither grows nor ends. | Several cells block each other channel of a hub's cell, and a channel with over two blockers causes no invitation. With hub cells at random channels, 75 of 120 samples from 24 towns were unsatisfiable, as were 6 of 8 regions of linked clusters. A satisfiable one cost CaDiCaL 26,693 conflicts against 738. |
| 3. CPU | A frame costs 290 to 450 µs, and a town 30 to 185 CPU seconds. With 35 towns on 12 cores a wave takes 5 to 19 s, against 1.2 to 2 s alone. `Mesh.describe_paths` took 8%, because each poll scanned every watched peer. |
| 4. A corridor of 1,600 cells from nothing | It was undecided at 88 s on 6 cores, and took 58 s on air. |
| 5. Single hard towns | Most need 10 to 60 waves. One satisfiable region was open after 106. |

Sparse cells and the disclosure budget were no causes. The scheduler delays the first regions by 5 to 40 s.

## The study's prototype

It had ten thresholds. A cell needed a fifth of its neighbours in a region, or an invitation from a core cell after 15 waves. Dense regions merged only up to
220 core cells, ignored each other's members and any frozen edge of weight 15, and core cells invited all their blockers.

| In the study | Result |
| --- | --- |
| Four towns with hub cells from nothing, the prototype alone | 55, 47, 66 and 41 s, against >94, 67, 52 and >94 s |
| With later spaces and the index of watched peers: 74 linked clusters; a first night; another seed | 288 s; 438 s, and 2,483 cells retuned against 2,261 centrally; stopped at 440 s, with one region unsatisfiable at the size limit |
| The same: a district of 10 towns from nothing; the corridor | 125 s; 158 s |
| Min-conflicts alone on 24 clusters | 22 open at 55 s, with no trend |
| Three member neighbours required from the start | 217 small regions that could not grow |
| A size limit, with solved neighbours frozen | The corridor was undecided at 191 s. Two of five regions were unsatisfiable. |
| Own cells join with one member neighbour | Two towns merged through an operator with cells in both. |

It added up to 390 sparse cells to a region, kept the probes of regions whose end it never heard of, and sent a refused neighbour a probe in every wave.
It left a contradiction that spans two regions to backtracking, and was not run on refutations, changes or the public instances.

## The decision

[The manual](../../docs/search.md#separate-regions) has the rules. They follow from one question: does the region make progress?

- **While it grows, only cells with support join.** Once it stops, a region that is no cluster widens its reach step by step. That replaces the prototype's
  exemptions by age, and it is why a support of 3 no longer leaves small regions that cannot grow.
- **A cluster learns its blocking edges from the weights that the lanes already keep.** It invites their cells, and releases those that refuse.
  The threshold falls with age, because the tuple weights of a full clique rise so slowly (to 6 in 50 waves, in one test) that a constant is never reached before a restart.
- **There is no size limit for clusters.** Two halves of a town merge because their border cells have support in both, and two towns do not.
- **A cell leaves a conflict to its neighbours twice at most.** Then the regions merge, so the spaces see a whole contradiction.
- **A region's end is announced to all neighbours of its members,** so no record outlives it and a refusal needs no message.

Backtracking is as complete as before: a release only changes what a region suggests, and the suggestions and suspensions keep their bounds. No item gains a
channel or a name. `Plan` gains `is_cluster` and `reach`, and `Echo` one flag.

Constants remain: the support of 3, two waves for each step of the reach, and the threshold with its half-life. Only the support was compared with another value.

## What failed

Real processes on 9 cores of a busy machine, one run each, on `linked-disk` with 1,000 operators and seed 1: seven towns with about eight constraints between
each two. Runs marked * shared those cores with tests or simulations.

| Variant | Result |
| --- | --- |
| The prototype * | No verdict in 160 s. Regions of two towns formed at once, and later one of 399 cells from five. |
| Support, and release at a constant weight of 300 * | 105 s, in seven regions |
| A cluster also ignores the members of other regions, and invites them in each wave * | No verdict in 200 s, after 200 regions |
| The same, but a repair of a solved cluster does not ignore them * | No verdict in 160 s. Two pairs of towns merged. |
| Nothing is ignored until it is released; support 2 until the region is a cluster * | 140 s. Two towns merged while their region was young, hence the support of 3 from 8 cells on. |

- **Wrong guess: ignoring another region's members is free,** since their candidates are arbitrary. Towns were solved again and again, although almost no result violated
  a released edge. The likely cause is that the result conflicts with those candidates, and backtracking, which resumes after 10 s, takes it apart. A released edge
  has the same effect, so backtracking now stays suspended while a cluster's result conflicts with a member of a region. Ignoring was not tried again with that rule.
- **Releasing without an invitation** cut 83 edges to three cells of the cluster's own clique, which the limit of two blockers had kept out.
- **Inviting every heavy edge** repeated the prototype's fault: two towns of `firstnight-disk` took in 256 and 327 sparse cells, and a region of 320 cells never restarts.
  A member with most of its edges frozen now releases them directly.
- **Support without an exception for duplex pairs** slowed `celar-graph03` from 11 to 18 s to 15 to 26 s (simulated, four seeds), because a member whose partner is frozen cannot move.
- Not built: a split of a region that has merged. A region knows no cut of its graph, and members that are cut off from the root wait three timeouts.

## Results of the first rules

Real processes under the reference WAN, on a machine that other work kept busy, partly on the same cores. Each figure is one run, and the matrix verified every solution.
Seeds 1, 71 and 81 were seen while the rules changed, and 82 to 84 were not. In the rows with 4 cores, both versions ran at the same time.

| Input | Seed | Cores | 0.6.0 | Now |
| --- | --- | --- | --- | --- |
| `firstnight-disk`, 20,000 operators | 82 | 9 | Not run | **No verdict in 600 s**, 4,030 CPU s. Ten full towns had ten regions. Eight were solved by 310 s, and two were open after 95 waves. |
| District of `firstnight-sectors` | 83 | 4 | 81 s, 186 cells retuned. Five towns merged, handed over a partial result, and were then solved separately. | **105 s**, 198 retuned. One town needed 49 waves and a release. |
| `linked-sectors`, 1,000 operators | 83 | 4 | No verdict in 200 s. One region had all seven towns, and none was solved. | **No verdict in 200 s.** Seven regions, of which six were solved. Their 9 released conflicts were being repaired. |
| One `city-sectors` | 83 | 4 | 53 s | 53 s |
| `hubs-shadowing`, 1,000 operators | 84 | 4 | No verdict in 170 s, with three of four towns open | **No verdict in 170 s.** Two towns were open, one of them at cost 1. |
| `additions-sectors`, 600 operators | 83 | One for both | 1 of 3 additions decided 90 s after the last | The same. The core was overloaded, so this compares little. |

So the regions are separate, but **no run on an unseen seed reached its verdict sooner than 0.6.0.** The timeouts were short for the cores that the runs had.

Each rule by itself, on that `hubs-shadowing`. None had a verdict in 170 s. The figures are the waves after which each town was solved, and one run says little.

| Variant | The full town | The three dense towns |
| --- | --- | --- |
| 0.6.0 | >51 | 26, >55, >64 |
| Admission alone | >79, with a best cost of 2.4 million | 36, >76, 31 |
| Heavy edges alone | >61 | 32, 37, 31 |
| Both | >55, with a best cost of 1 | 43, 43, >62 |

The same comparison on `linked-sectors` was stopped early, since both rules together had timed out. The index of watched peers was not measured by itself.

Earlier versions of the rules, on 9 cores, and for seed 71 with outer hub cells of about 25 constraints instead of 100:

| Input | Seed | 0.6.0 | That version |
| --- | --- | --- | --- |
| District of `firstnight-disk` | 71 | No verdict in 180 s | 104 s, with a constant threshold |
| The same | 81 | Not run | 189 s, when every heavy edge was invited |
| District of `linked-disk` | 71 | No verdict in 180 s | No verdict in 300 s. The 21 towns had 21 regions, and 8 were solved. |
| District of `hubs-sectors` | 71 | Stopped at 91 s | No verdict in 300 s, with 6 of 12 towns open. The corridor was solved by 112 s, in six regions. |

Other inputs, in simulated seconds from `tests/support/search_network.py`, which charges nothing for CPU. Rows with one run are from the last variant of [What failed](#what-failed).

| Input | 0.6.0 | Now |
| --- | --- | --- |
| `celar-graph03`, four runs | 11, 13, 15, 18 | **13, 17, 18, 20** |
| `small-operators` with 200 operators, four runs | 4.5, 9, 15, 16 | 4.5, 9, **19, 20** |
| `DSJC125.1` with 5 colours, four runs | 13, 14, 14, 14 | 11, 11, 12, 13 |
| Nine further satisfiable public instances, one run each | 8 to 20, 131 in all | 9 to 19, 125 in all |
| Three unsatisfiable ones | 38, 40, 16 | 35, 42, 16 |
| `private-graph` and `private-sites` as a change | 19, 10 | 19, 13 |
| `chain-halves`; `ring-halves` | 8.8; 22.4 | The same, without a region |
| Additions to `crowded-sectors` | 11, with 15 cells retuned | 10, with 14 |

`celar-graph04`, `2-FullIns_4` and `crowded-shadowing` reached a limit of 100 CPU seconds in both versions. The large public instances, `excess-` and withdrawals were not run.

**Disclosure.** Six of the eight rows of `benchmarks.disclosure` that were run equal those of the privacy page. Over ten seeds, the other two are 91.9% against 92.2% for
`private-sites`, and 92.2% in both versions for `private-tables`. A follower decoded 118 values of `private-graph` against 122. A longer search shows more, so the two slower rows above
showed about 10% more channels.

## The second set of rules

The first rules beat 0.6.0 on no unseen seed. Below, *0.6.0* is the present code with the regions of 0.6.0, and *prototype* is that with the study's first patch.
All versions therefore have the same protocol, store and index of watched peers.

### The trace

In `tests/support/search_network.py`, CaDiCaL checked each region with its frozen cells every 5 or 10 simulated seconds, outside the agents.

| Input | Finding under the first rules |
| --- | --- |
| `linked-sectors`, seed 83 | At about wave 7, five of seven regions were unsatisfiable. Their frozen neighbours in other towns were members of regions, so those candidates were arbitrary. |
| `hubs-shadowing`, seed 84 | Two of four towns were unsatisfiable at wave 9. On real processes, two towns had ended only at wave 43, with a released conflict. |
| District of `firstnight-sectors`, seed 83 | One town was unsatisfiable from wave 3, and the run ended at 52 s after four releases. With rules 1 and 2 below it was solved at wave 6, and left one conflict. |
| The weights | A tuple's weight is capped in its rate: about 10 at wave 8 and 40 at wave 15, whether or not the region is satisfiable. A threshold of 400 is therefore met only after 30 to 40 waves. |
| A hub's cell, with a threshold of 40 | It released its edges one channel at a time, and its town was still unsatisfiable at wave 28. |

**Wrong guess: the heaviest frozen tuple, relative to the heaviest inner one, identifies an unsatisfiable region.** At waves 8 to 15 the ranges overlap: 0.4 to 0.85 against 0.3 to 0.9.

### The changes

1. **A cluster ignores its pending neighbours,** as the prototype did. That had failed while backtracking took results apart.
2. **A cell with under 12 constraints needs no support** if it is retuned or the region is no cluster.
3. **The threshold starts at 40,** not 400.
4. **A hub's cell releases all its frozen edges with the first.**
5. **A neighbour that a cluster has solved is never pending,** and a repair ignores the unsolved ones too.

Simulated without spaces, one run each, on inputs that were used for tuning. The figures are simulated seconds, thousands of frames and CPU seconds.
Rules 1 and 2 were measured only together, and so were 4 and 5. A dash was not run to its end. These runs did not use the independent checker.

| Version | Three linked `sectors` towns | District of `firstnight-sectors` | `hubs-shadowing` | `linked-sectors` |
| --- | --- | --- | --- | --- |
| 0.6.0 | - | 50, 1,305, 192 | - | - |
| Prototype | 38, 698, 115 | 37, 949, 190 | - | - |
| First rules | 59, 934, 167 | 52, 1,011, 190 | - | - |
| With 1 and 2 | 44, 681, 124 | - | - | - |
| With 1 to 3 | 31, 401, 77 | 34, 750, 121 | Two towns open at 30 s | - |
| That with a threshold of 8 | - | - | 52, 1,210, 239 | - |
| **With 1 to 5** | - | 32, 720, 122 | 46, 1,116, 196 | **Undecided at 100 s** |
| That with a threshold of 15 | - | - | 59, 1,263, 218 | Undecided at 100 s |

In `linked-sectors`, each town had a result by 46 s. Then a cell reached `max_release_count`, and five towns merged.

### What failed in these changes

| Variant | Result |
| --- | --- |
| `max_release_count` of 4 | `linked-sectors` took 143 s, and was undecided at 150 s with another seed. A contradiction over two clusters took 205, 25 and 155 s. |
| A tenfold threshold for a cell's second release | That contradiction took 151, 25 and 140 s. |
| Neither (chosen) | It takes 55, 25 and 64 s, against 55, 23 and 151 s with the first rules, and 20, 30 and over 300 s with 0.6.0. These runs have the test's small lanes and spaces. |
| For `small-operators`: one wave for each step of the reach; regions for conflicts with members | No change from 10.7 s, in the mean of eight seeds. 0.6.0 took 9.9 s. |
| The same: no support while a region's mean degree is under 4 | 10.1 s, and 10.5 s if that applies from 8 cells on. That is within the noise, so it was removed. |

### Unseen seeds

Real processes under the reference WAN on a quiet 32-core machine, one run each, verified. The four versions ran at the same time, on 8 cores each.
In the first row the virtual CPUs waited for their host for 5% of their time.

| Input | 0.6.0 | Prototype | First rules | Now |
| --- | --- | --- | --- | --- |
| District of `firstnight-disk`, seed 101 | >140 s | >140 s | >140 s | **>140 s**, with two towns open after 72 and 76 waves |
| `linked-disk`, 1,000 operators, seed 102 | >140 s | >140 s | >140 s | 99 s, 584 CPU s |
| `hubs-sectors`, 1,000 operators, seed 103 | >120 s | 112 s, 663 CPU s | >120 s | 101 s, 439 CPU s |

At 20,000 operators on all 32 cores, with the present rules only:

| Input | Seconds | CPU s | Retuned; lower bound | Towns |
| --- | --- | --- | --- | --- |
| `firstnight-disk`, seed 104 | 253 | 4,319 | 1,236; 710 | Seven full towns took 9 to 47 waves, and ended by 68 s. Three took 125, 155 and 158 waves. |
| `firstnight-sectors`, seed 105 | 51 | 934 | 889; 712 | The slowest took 24 waves. |

**The tail of hard towns now decides a first night, and not the number of cores.** Seed 104 used 24 cores in its first 30 s, and 13 to 18 after 60 s, with waves of 1.4 s.
Whether its three slow regions were satisfiable was not checked. Their spaces logged most of the run's 1.4 million nogoods. The run was not profiled, and no step was made cheaper.
In a simulated first night, the first 12 s spent 23% in the lanes, 13% in backtracking and 10% in counting, and no function of the search over 3% by itself.

### Other inputs

Simulated and verified, 89 pairs of runs on 20 inputs: public instances, refutations, chains and additions. Relative to 0.6.0, the geometric means with their standard errors are
1.01 ± 0.02 for the time, 1.05 ± 0.05 for the CPU, and 1.00 ± 0.01 for the channels shown.

| Input | Runs | 0.6.0 | Now | Channels shown |
| --- | --- | --- | --- | --- |
| `celar-graph03` | 6 | 14.6 s | **16.4 s** | 0.1% more |
| `small-operators` | 20 | 11.6 s | **12.2 s** | 1.3% more |
| `private-sites` as a change | 6 | 12.7 s | 12.6 s | The same |
| `private-graph` as a change | 6 | 21.9 s | 19.0 s | 0.1% more |
| Additions to `crowded-sectors` | 6 | 10.3 s | 10.9 s | 0.5% more |
| The worst others: `GEOM40b` with 33 colours; `cost259-Swisscom` | 3 | 21.4; 16.4 s | 23.2; 17.7 s | 8.5%; 1.1% more |

The first two differences are about one standard error. On another set of four `celar-graph03` runs, 0.6.0 took 20.3 s, and rules 1 and 2 took 15.9 s.
Five runs of another `small-operators` network, without batched steps, took 17.4 s with 0.6.0 and 19.6 s now. So a cost of a few percent there is not excluded.

Seven of eight rows of `benchmarks.disclosure` are equal in both versions. `private-sites` shows 94.8% against 94.0%, and 92.2% against 92.0% over ten seeds.
A follower decoded 118 values of `private-graph` against 122.

### Open

- **The merge after two releases is unbounded.** It exists for contradictions over two clusters, but satisfiable linked towns reach it too. A merged region never splits.
- Two clusters that end within one wave of each other have ignored their common constraints, and one of them is searched again.
- A release is permanent for its region. Binding the released edges again in copies of the first solution was not built.
- In a first night, a hub's cell releases its edges in a town that is only hard. The district above retuned 196 cells, against 197 with 0.6.0.
- Not run: `hubs-` and `linked-` at full size, the large public instances, `excess-` at full size, and withdrawals.
- Metros with `forbidden` tables and ports with intermodulation rules have no generator, and were not traced.

## For cheaper frames and the single interface

- **CPU limits every run of the first rules.** With 21 towns on 7 processes a wave took 6 s, at the longest tick of 0.4 s, and about 2 CPU seconds for each town. The towns needed 16 to
  over 46 waves, against 15 to 28 for most of seven towns with ticks of 0.2 s. Late frames therefore probably cost waves too. Running fewer clusters at a time was not tried.
- **Two open towns took six cores** in the last 250 s of the full-size run, with waves of 6 s, while their spaces logged 900,000 nogoods. That figure includes 20,000 idle
  agents and their polls, and was not profiled.
- **The spaces start by the clock,** 10 s after a region, which under load is its third or fourth wave. They logged 230,000 nogoods in 180 s of that district.
  In the study they solved 2 of 96 dense regions, and starting them at wave 90 made three refutation tests time out. Counting their delay in waves would cost nothing on an idle machine.
- The study's profile: lanes 28%, attempt and streams 16%, network and HTTP 18%, store 6%, runner 5%, injected delay 5%, counting 4%, spaces 4%. On five towns, the time
  and CPU relative to the default were 0.90 and 0.87 without spaces, 0.88 and 0.80 without counting, 0.91 and 0.90 without min-conflicts, and 0.75 without the disclosure budget.
  Differences under 25% may be noise, and no refutation was run. Without regions, two inputs were undecided at 45 s.
- **Only `LaneValues` may be dropped or replaced freely.** `NeighbourRegions` needs the last `Probe` of each region and link, in order. A lost last probe leaves a stale
  record, which only `reset_peer` or a new link clears. Backtracking then has that conflict alone.
- Each probe carries `Plan.sources`, 4 to 16 kB, also to neighbours that are no members and need only the region, the phase and the cell names.
- A quarter of a cluster's members are sparse rural cells, which are at rest but send their lanes in every wave.
- The scheduler reads `NeighbourRegions` and `AttemptScope.solved_cells`, besides `Plan.is_dense`. An interface needs two queries for that: whether a region has
  either end of a conflict, and whether backtracking must stay suspended. `NeighbourRegions` must work without NumPy.
- A cluster at the size limit releases nothing, because it invites nobody and so cannot learn who refuses. It raises its limit as before.
- A conflict that a cluster leaves to a solved town is often repaired by a region that grows over that whole town, although it then needs only about 10 waves.
