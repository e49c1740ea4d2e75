# A first night is one batch, with a checkpoint and completions

Status: built. [The manual](../../docs/protocol.md#batches) describes the mechanism. The [shared search](shared-search.md) has replaced its restarts.

## The problem

In 0.6.0 the production leader committed first saves one by one. A first night of 20,000 easy operators took 136, 146 and 191 s on 32 cores, and 1,600 to
2,050 CPU seconds. The published figure of about 10 s came from a test leader that held every change until one global solve. The roofline is 5.6 s.

A study at 2,000 operators (4 busy cores, the reference WAN) found three causes.

1. A joiner's first frame could reach a peer that was not yet in force, and the resulting false timeout cost 30 s and a backoff.
2. Adjacent joins commit one at a time, because each commit invalidates the votes that skipped that member. Each join took 9.7 votes, 43 frames and 11 fsyncs.
3. The leader rechecked every delayed attempt in every step. At 6,000 operators, its steps took 41 of the 76 s.

| Option | 2,000 operators: s | CPU s | 6,000: s (CPU s) |
| --- | --- | --- | --- |
| 0.6.0 | 38.9, 40.1 | 90, 77 | 76 (220) |
| A backoff of 0.25 to 2 s | 25.8, 39.8 | 78, 93 | |
| Hubs save first | 36.2, 36.6 | 91, 75 | |
| Fix cause 1 | 20.9, 24.5 | 54, 63 | |
| Fix causes 1 and 3 | 19.2, 18.1 | 51, 48 | 68 (197) |
| A prototype that holds everybody and opens a global attempt | 7.1, 6.1, 7.4 | 18, 16, 18 | 15, 16 (48, 53) |

The prototype took 56 s and 203 CPU seconds at 20,000 on 4 cores. Only a batch removes cause 2. Causes 1 and 3 are fixed as well.

A batch has a problem of its own: one contradiction, hard town or frozen member delays all. Components do not isolate them. The largest has 19,847 of 20,000
operators, and still 13,786 without the 200 largest operators. In the acceptance input, the three largest hubs own cells in every town.

## The decision

The unit that stays behind is a link, not an operator. Deferred links already existed for offline neighbours, with their status (`incomplete`), their
recovery and their checkers. So the design adds no stored state and no commit rule.

- The **search** is one attempt of the joiners. If it is solved in time, it commits, and a first night costs one solve.
- Otherwise a **checkpoint**, which searches nothing, commits everybody and defers the violated links. The search runs on beside it, so no work is lost.
- A **completion** copies one solved area from the search into an ordinary change. It moves only the cells that the constraints force, so a hub takes part cell by cell.

The leader keeps a batch only in memory, and a new leader rebuilds it from the members' syncs.

## Rejected options

| Option | Why not |
| --- | --- |
| The prototype's global attempt | It stops all other changes (P8), and has no answer to a hard town. |
| Detach the conflicted members after a deadline | A hub is conflicted if any town is, and thousands need its links. The detached members would restart as competing changes. |
| Restart each town as a joint attempt | It loses the regions and lanes, and the towns' attempts all write the same hubs. |
| The leader picks the deferred links from the votes | A vote's shared record, stamp and proof roles all depend on the revision, which the leader cannot seal. |
| Leave out single cells or constraints with a variant | Both ends would have to agree on a variant for each step of a completion. A link already has that protocol. |
| Checkpoint at the search's candidate | An unsolved town has moved most of its cells, and would retune them twice (P9). |
| Retract a contradiction and search on | The nogoods do not record which constraints they derive from in a form that a neighbour can retract. |
| A stored roster | It adds a row for each joiner, and a recovery case, for something that only affects speed. |
| Batch edits too | 2,564 edits in saturated towns had a p99 of 9.6 and 7.4 s alone, and of 30 and 29 s in a forced batch, for a third less CPU. |

Cold solves and a band's withdrawal do not use checkpoints. Their members are in force, so deferring a link would unbind a constraint that binds today.

## Failures and wrong guesses

- The first checkpoint let each agent defer every peer that had not answered within a timeout. On busy cores, 2,500 operators deferred 9,786 links, whose
  completions made an epoch each, and 2,477 were undecided after 150 s. Now only the leader leaves a member out, after a timeout that grows with the links that it would cost. The same input defers 69 links.
- Votes waited for spare CPU, which the towns' lanes took. The checkpoint opened after 46 s, and had not committed after 80 s. Its votes no longer wait, and a lasting region opens it.
- Members left after 60 s without activity, and then competed with the search of their own town. The timeout is 300 s.
- The launcher saved the largest documents first, so a hub committed alone, and its neighbours had to fit its channels.
- With 20 contradictions, one search after another found one each, in about 4 s. A batch that is mostly contradictions now ends, and the 20 are refuted after 32 s at 2,000 operators.
- A completion of one link could move a cell that was also on another deferred link, and clearance let it start. The promise check saw that in 8 of 12 runs. Clearance now holds those cells.

## The leader's commit

The links of the votes are compared as they arrive. The commit itself is one transaction, and stays linear. With synthetic messages on a busy core, its step at 20,000
members went from 4.3 s to 1.8 s. Encoding is a sixth of that, so rows are not encoded ahead. The coordinator runs such a step in a thread, which keeps its heartbeats going.
Other changes still wait for it.

## At full size

Two runs of `generate medium` at 20,000 operators on a noisy 32-core machine took 17.7 and 16.3 s, against the goal of 15 s. Each had one epoch of about 20,000 votes.

| Phase | s | Limit |
| --- | --- | --- |
| The saves, until the search opens | 5.6, 5.0 | CPU of the agents and the launcher |
| The search and the votes | 6.5, 5.7 | CPU of the agents |
| The leader's step | 1.7, 1.5 | One core |
| The registry's write of 120,000 rows, and the agents' answers | 3.9, 4.1 | One core for about 1 s, then CPU of the agents |

With a `wheel` contradiction, the proof took 17.0 s and the last verdict 21.3 s. The checkpoint costs a second round of votes, and the stall timeout of 2.5 s before it.
In one run of `benchmarks.first_night` on a heavily contended host, the checkpoint committed after 26 s. That run was stopped before it printed the operators' latencies.

A 99th percentile with full towns depends on the towns' search. In a `firstnight-disk` input of 2,500 operators, the one town that was unsolved after 130 s on 4 busy cores kept 37 operators without a verdict.
Ten such towns are 1.9% of 20,000 operators.
