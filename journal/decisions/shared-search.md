# One shared search that changes enter and leave

Status: built. [The manual](../../docs/protocol.md#the-shared-search) describes the mechanism. It replaces the merges of [joint attempts](joint-attempts.md) and of
[withdrawals](withdrawals-in-full-towns.md), and the restarts of [batches](batched-joins.md).

## The problem

A search had a fixed set of revisions, so every event made a new one. That had five symptoms.

| Symptom | Evidence |
| --- | --- |
| A member that edited or was refuted in an unsolved town searched it beside the batch. | The promise check with seed 301 (600 operators, two towns, faults) left over a dozen changes without a verdict after 90 s, in three of three runs. |
| Each contradiction ended the search of all towns. | Twenty took 32 s at 2,000 operators, one search after another. |
| A late change replaced the joint attempt of all towns. | A withdrawal at 600 operators took 143 s. |
| Fewer than four changes in a town each searched it. | At 20,000 operators, 36 additions formed 287 regions, and 14 were open after 190 s. |
| A detached member stayed out. | It waited for the checkpoint at 120 s. |

## The decision

The engine could already take a new document or link during an attempt, because other attempts commit meanwhile. A search without votes needs no fixed set of revisions: completions
commit by the ordinary rule, and an audit checks each empty nogood. So the batch's search after its checkpoint became the one mechanism, and merges were deleted. No commit rule and
no stored row changed, so the Spin models are unchanged.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who detects overlap? | An agent that has one cell unsettled in two searches. | The leader's overlap of participants. It needed four thresholds, and joined towns that only shared hubs. |
| One search, or one for each town? | One, whose regions keep the towns apart. | A hub's revision would take each town's search into all its other towns. |
| How does a search outlive a proof? | The audit is an attempt of its own, which copies the steps that it reads. | A retraction without an audit finds each hard contradiction twice. A successor attempt changes the tag that seals the literals. |
| Do own attempts always yield? | Only on a busy CPU, or behind two older ones. | Always yielding delays a change beside an undecidable one on idle agents (P8). |
| Who grants turns? | Each member draws a time from a range that grows with the members. | The leader does not know the towns, and could only use the same global rate. |
| A candidate needs two saved revisions | The second member takes its goal inside the first one's completion. | With one revision for each completion, a swap never commits. |
| A hub's revision | It moves its cells town by town at its revision in force. | Variants need a refuted revision. |

## Results

One run each, under the reference WAN. The small ones had four or five cores of a busy machine, and the search changed between the steps too.

| Input | Before | After |
| --- | --- | --- |
| The promise check with seed 301 | No verdict in 90 s | Every verdict 30 s after the load had ended |
| `withdrawal-sectors`, 600 operators, 8 towns: the slowest change | 143 s, 702 CPU s | 95 s and 528 CPU s; 75 s and 423 CPU s with later lanes and the spaces' rule below |
| `withdrawal-sectors`, 20,000 operators (f9148daf, with an unmerged priority for saves) | Not measured | Median 1.9 s, 99% 43.3 s, slowest 156 s |
| `benchmarks.first_night`, 2,000 operators: the last of 20 refutations | 32 s | 23 s; 18.9 s with quiet restarts |
| `additions-sectors`, 20,000 operators: the slowest of 36 | Not measured | 35.9 s, median 4.9 s |
| Five changes that need 100 CPU s at one hub (`test_shared_cpu.py`) | Over 120 s | Under 120 s |

## The checkpoint comes first on the air

A member with `current` channels took those in the checkpoint whatever the search had found. So the search's exchange, engines and votes were wasted for the 97% without a conflict.

| `firstnight-sectors` | Median | 99% | All | Votes |
| --- | --- | --- | --- | --- |
| 3,000 operators, search first | 20.0 s | 22.5 s | 44.8 s | |
| 3,000 operators, checkpoint first | 10.5 s | 13.4 s | 44.9 s | |
| 20,000 operators, search first (seed 9001) | 21.7 s | 25.5 s | 60.9 s | 42,324 |
| 20,000 operators, checkpoint first (seed 105) | 13.8 s | 16.6 s | 57.7 s | 21,879 |

The towns start about 5 s later, but on a free CPU. The other design reused the search's votes in the checkpoint. It needs both ends of a link to agree on which search value each has
frozen, and it still builds 20,000 engines. It was not built.

## Retuned cells

The first night of 3,000 operators retuned 120 cells, and 129 with the search first. CP-SAT proved in 100 s that this whole network needs at least 99, so the ratio is at most 1.21.

The withdrawal of 600 operators ended with 1,083 cells on another channel. CP-SAT proved a minimum of 1,058 for its eight towns and the rural network, each solved alone, which gives
a ratio of 1.02. The run made 1,176 moves in all, or 1.11 times the minimum, because early changes pushed cells onto channels that were withdrawn later.

## Failures and wrong guesses

- Every failed completion counted towards a probe, also one that had only reached an unsolved town. Five changes then took 140 s for 60 s of search. Such a completion now yields.
- The shared search counted as a change, whose spaces start after 100 ticks and get priority on a busy CPU. They took half the CPU time of a withdrawal. One of 600 operators had solved
  no town after 100 s, and one of 20,000 had 226 changes open after 150 s. The spaces now wait as in a first night.
- A restart resent both ends of every link. After 20 contradictions at hubs, 1,400 of 2,000 agents reported search items. Only disturbed links are resent now, and about 400 do.
- Attaching agents again made an old fault worse. At 100,000 operators, the largest hub's timeouts detached 285 members that were only slow. It restarted ten times, sent 938,000 frames,
  and the night had no verdict in 170 s. A joining batch now detaches no connected member.
- A checkpoint took 82,777 of 100,000 members for stragglers. Its timeout grew with their links, which are unknown while everybody is slow. Each now counts as at least eight.
- Probes and turns yielded only on a busy CPU. In the simulator, one ran beside the shared search of a sole member for 250 s, which doubled the CPU time. They now always yield.
  That textbook first night (`geographic`, 60 operators, seed 1) takes 28.7 CPU s, against 31.7 at aec78cf9. Seed 2 takes 1 to 58 CPU s at either commit, by the order of its messages.
- A report of contention counted as progress. An audit that had lost a participant then never timed out, because the search beside it kept restarting.
- A hub that lacked CPU time looked like a stall. The checkpoint opened before the search had converged, and half of 3,161 members deferred the hub.

## What remains

- A restart drops the agent's regions with its nogoods. A hub in a contradiction leaves and rejoins all its towns, and a detached town member restarts most of its town.
- A failed audit or a member that leaves can leave invalid nogoods elsewhere. They cost time until a restart or a turn.
- A cold solve cannot defer links that bind today. After eight minutes it detaches the members that still search, which keep their committed channels and are named in its epoch.
  That was tested only in the simulator.
