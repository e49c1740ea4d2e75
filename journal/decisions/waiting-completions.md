# Waiting completions, turns and repairs

Status: built. It continues [linked-towns](linked-towns.md) and [shared-search](shared-search.md). Nothing here was run at 20,000 operators.

*Real* runs have the reference WAN, and one agent process for each of six shared cores unless a row says otherwise. With 4,000 operators, that is the load of 20,000 on 30 cores.
Every solution was verified. Each figure is one run, and the towns' luck moves a night by tens of seconds. A wrapper logged every wave, every attempt, and the CPU time of each kind of attempt without its transport.

## What ends last

| Input | What was last |
| --- | --- |
| `linked-disk`, seed 1, before | First searches until 140 s, a chain of repairs until 239 s, and the commit until 259 s |
| `linked-sectors`, seed 1 | Two hard first searches, at 98 and 116 waves when the run was stopped at 240 s. The repairs had ended at 189 s. |
| `linked-sectors`, seed 2 | Two towns that had merged by mistake, at 104 waves when the run was stopped at 230 s |
| `additions-disk`, three towns on three cores | One full town with three additions, unsolved in three runs after 94 to over 200 waves |
| `withdrawal-sectors`, 2,000 operators on three cores | The search of one town. The slowest change took 41 s, and its completions under 3 s. Nothing was changed for it. |

## Completions

A completion moved every linked town on its way, yielded at the first open one, and the next member repeated it. That cost most when the fewest towns were open.
With one open town of 14, completions took 31 CPU s in 20 s, probes 6, and the search 6. A wave took 1.7 s.

| Option | Result |
| --- | --- |
| The search tells each cell whether its move would reach an open town. | Not built. That is reachability in a graph with cycles, and clearing it needs a second protocol. |
| The leader admits one moving completion at a time. | Not built. It does not know the areas, and each completion would still fail. |
| **A completion waits at an unsettled cell, and follows later results.** | Chosen. It is itself the mark that suppresses the others, and needs no new message. |
| The same, with each waiting agent polling | The first version. About 60 completions waited among 14 towns, each at the hubs, which would grow with the square of the towns. |
| **The search wakes them, and a member starts none beside a lasting one.** | 1 to 3 starts in 20 s while nothing settled, against 16 to 20, in runs of two seeds. |

A waiting completion can hold cells of a member that does not need the open town. So it times out, after the least of twice the search's age, a quarter of a second for each member, and 256 s.
The random wait before a completion had a limit of 128 s, which is now 16 s. A batch of under 16 members keeps its 2 s.

Four real runs of `linked-disk` with 4,000 operators and seed 1, in their order. The search and the transport became faster between them, so only the last two differ in the completions alone.

| Completions | Checkpoint | Waiting members | CPU s of completions and probes; of the search | Last region; last verdict, s |
| --- | --- | --- | --- | --- |
| Failing | Before 20 s | 254 | 147; 524 | 239; 259 |
| Waiting, polled | Before 20 s | 294 | 22; 365 | 144; 150 |
| Waiting, woken | Before 20 s | 224 | 27; 437 | 186; 201 |
| Failing | After 60 s | 77 | 17; 348 | 137; 142 |

**The last pair shows no gain.** Its failing run counted as crowded, so its checkpoint came when most towns were solved, and few members waited. That took the median from 20 to 68 s. It also had a shorter chain of repairs.
Which of the two a night gets is a race between the members' reports. With an early checkpoint, the waste fell from a fifth of these CPU seconds to 6%.

In the third run, all members but one had their verdict 5 s after the last region. That one started its completion 9 s later, probably because no commit had moved its neighbours and so ended its wait of up to 16 s.
The commit of another member's completion now ends that wait.

### Twice the size

A profile of 8,000 operators on 13 processes asked what "protocol" time consists of, which at 20,000 operators nearly equalled that of the lanes.

| | `hubs-disk`, at about 100 s | `linked-disk`, at 110 to 135 s |
| --- | --- | --- |
| Samples in the search; `core/`; `net/`; `agent/` | 37; 17; 22; 9% | 32; 24; 15; 12% |
| Samples under the code of completions and membership | 1.8% | 3.9% |
| The largest function in `core/` | Receiving a datagram, 2.7% | The same, 2.4% |
| The coordinator | 0.3 cores | 0.4 cores |

No single cost stands out. The coordinator answers 400 to 1,250 syncs a second in the tail. About 270 of them must be the polls of agents in the open search, one in 30 s each. The others were not attributed, and may be the launcher's reads.
That was not changed. Rural members vote late because a hub's cell displaces theirs in a completion.

Two changes followed. A completion's number begins with the search's age, so the older one takes a cell first and a later one no longer repeats its moves. The members of a large batch check for a start once a second, not four times.
With the doubled timeout, they took the frames of completions in the first 180 s of `linked-disk` from 168,000 to 132,000, and their CPU time from 40 to 35 s, in one run each. Both runs were stopped in their repairs, at about 200 and 220 s.
A timeout still repeats all moves once, which was 55,000 frames.

## Turns

In `additions-disk`, three members of one town had their turns at once, and each turn ran the spaces from its fifth wave. The waves grew from 1 s to 8 s, and the shared search got 3 of 59 CPU s.
A turn now schedules its spaces as the shared search does, and its wait passes four times slower on a busy CPU. In the next run no turn started in the first 240 s of the search, and a wave took 0.8 to 1.7 s, or 3.4 s beside another town's change.
The town stayed unsolved in both. The cost is that a change beside an undecidable one waits up to four times as long on a busy CPU.

The leader now announces the member count when it has fallen by a quarter. Before, seven of eight waiting members spread their turns over a count of 51.

**Wrong guess: committing a town's links a few at a time shortens the last verdict.** An own attempt is quick because it leaves the hard part to the later ones.
A synchronous C++ model with the lanes' move rule ran 24 full `disk` towns on the air, twice each, with 1,024 lanes, four waves to form a region, and at most 200 waves.

| Cells whose deferred links bind in one step | Waves: geometric mean; median | Unsolved of 48 | Moves in 15 towns that all solved |
| --- | --- | --- | --- |
| All | 34; 25 | 4 | 868 |
| 3 | 46; 41 | 7 | 996 |
| 1 | 73; 61 | 10 | 1,002 |

So turns were not made earlier or more numerous.

## Repairs

| Defect | Evidence | Rule |
| --- | --- | --- |
| A repair went on after the other end had removed its conflict, if it also conflicted with a town in its first search. | One ran 18 s longer, and adopted a result with two violations in place of none. | Such a conflict keeps no repair going. |
| A repair of one cell had the firm weight for no wave, and its failure counted twice as much as its town's. | One such failure merged two towns into 193 cells. | Both use the size of the cell's largest result. |

Their gain was not measured alone. The first rule's cause was inferred from the trace, and reproduced in its test.

The same model then ran the 14 towns of each `linked-` input with 512 lanes. The *tail* is the mean number of waves after the last first search. Its standard error is 20 to 35.

| Rule, on four inputs with 12 or 16 runs, without merges | Tail | Thousands of steps in repairs |
| --- | --- | --- |
| Today's weights | 57 | 180 |
| Only the end that has searched less repairs; and gives up after 15 waves | 81; 128 | 177; 270 |
| Soft edges count in the selection | 89 | 192 |
| A weight by the other town's effort: in proportion; 1,000 or 12 | 65; 170 | 191; 343 |
| Each failure multiplies the edge's weight by 3; by 10 | 44 and 58; 39 and 54 | 171 to 191 |
| That, with a firm weight of 12; 30; 300 | 96; 63; 68 | 281; 246; 151 |
| That, with strict alternation; with both ends always repairing | 74; 75 | 178; 246 |
| That, with the failed end repeating its repair | 230 | 792 |
| That, with repairs waiting while 40% of the towns search | 78 | 242 |
| That, with repairs that have their whole town after one wave, not four | 69 | 240 |

The last row was also built, for an idle CPU. Quick repairs took 7 to 9 waves with it and 6 to 11 without, and a third of the repairs succeed while they are small, so it was dropped.

| Rule, on `sectors` seed 2 alone, with at most 400 waves | Runs | Tail |
| --- | --- | --- |
| Today's merges; earlier ones; none | 24; 12; 12 | 146; 153; 197 |
| Today's merges, with a weight that each failure multiplies by 4; each own failure by 8 | 24 | 161; 151 |
| After two failures the edge is nearly hard, the others weigh 5, and the repair gives up after 60 waves | 21 | 140 |
| The same, from random channels after a failure | 35 | 104 |

Only the last row may be a gain. It is the best of about 20 variants, and on the ten fresh seeds that both ran it had 105 against 110. It was not built.

### A higher firm weight for repairs

After the lanes had become faster, many repairs returned their old result after 15 to 22 waves, before the firm weight expired. A weight of 1,000 in repairs was run beside today's 100, on separate cores at the same time.

| Input, 4,000 operators | Seconds; repairs; those that left a violation, at 100 | At 1,000 |
| --- | --- | --- |
| `linked-disk`, seed 1 | 121; 23; 4 | 107; 12; 0 |
| `linked-disk`, seed 2 | 197; 24; 13 | 156; 13; 2 |
| `linked-sectors`, seed 2 | 233; 24; 15 | Undecided 270 s after the launch; 27; 12 |

It helps `disk`, but a repair that has to fail then takes 32 to 47 waves in place of 13 to 25. That delays merges, and so the refutation of a contradiction between two towns. It was not kept.

## Solved towns still wait for linked open ones

The proposal was that the checkpoint also defers the satisfied links between two regions. It was not built.

- The checkpoint comes too early for it. In four of five traced nights of 4,000 operators it opened within 20 s, while the regions were still forming. On the air, no search precedes it.
- It cannot shorten the last verdict, which now follows the last region within 6 to 15 s.
- A town would be `solved`, start its radios, and be retuned by its repairs. In one night, 12 of 14 towns were repaired after their first result.

## A starved easy night

`medium` with 2,000 operators ran with two agent processes and the coordinator on one core. The checkpoint opened after 4.7 s, when at most 8 members had voted and none had reported its backlog yet.
It deferred 144 to 533 links, whose completions moved 215 to 793 cells. A large search with under 5% of its voters now counts as stalled only after 40 s.

| Version | Seconds |
| --- | --- |
| Before | 43, 44, 50, 54, 57, 61, 62, 82, 101 |
| After, run later and not alternately. None had a checkpoint. | 39, 39, 39, 40, 40, 48 |

The cost is that a checkpoint comes after 40 s where one slow member keeps 95% of the others from voting. A first try, in which the checkpoint gave way again at 2% of deferring members,
never triggered because of a wrong condition, and would have wasted the checkpoint's exchange.

## What stands in the way

- The first searches are bound by the CPU. A wave of 14 towns took 1.9 to 3.6 s, against 0.9 s for one, and a town needs 17 to over 100 waves.
- A few rigid towns can form one hard problem. In `sectors` seed 2, one town passes its conflict among three neighbours, and 7 of 24 runs of the model had a tail of over 250 waves under today's rules.
  A merged region then has to solve two to four towns in one lane. Among 70 towns such a group is likely, so `linked-sectors` may still exceed 600 s.
- In `linked-disk` the last half of a night is a chain of failed repairs. Among 28 towns it merged regions of 211 to 326 cells.
- `additions-disk` is as slow as its hardest town.
