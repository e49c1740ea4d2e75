# The observation mode

Status: built. [The manual](../../docs/operations.md#onboard-members-without-retuning) describes the behaviour.

## The problem

While networks that are on the air joined, each acceptance could retune a cell, and the next one could retune it again.

## Decisions

- **The mode is a field of each cell, `observed`, which the agent sets in every save.** Revisions, held saves, shared records, backups and audits then carry it without new state.
  The cut-over is an ordinary save, so a conflict without a solution is an ordinary held entry.
- **A constraint between two observed cells is never enforced.** That depends only on the two declarations, so both ends agree without comparing channels, and proofs stay about documents.
- **Votes carry the number of conflicts on each link.** The verdict is therefore `partial` in the epoch that binds a conflict (P1), even if the other end is offline.
- **Members with conflicts start their cut-over together**, in one shared search, after the others have committed theirs alone. Otherwise each would search against locked neighbours.
- **A retuning from before the mode goes on to its end.** Stopping it left a cell off in the middle of a swap, and made the listed channels differ from those on the air.

| Rejected | Why |
| --- | --- |
| Deferring all links | Constraints would not bind, and neither end could list a conflict. |
| A flag in `Revision` | A cut-over that is refuted for one cell would be refuted for all. |
| Holding each violated entry | Each conflict would cost a proof and an audit. |
| Tolerating whatever the present channels violate | Enforcement would depend on values, so a nogood would not follow from the documents. |

## What the tests found

- Either unobserved end enforces a constraint. Each end of a proof relied on the other's cell being unobserved, so a proof outlived both ends' saves (P3). A core now needs its own cell to stay unobserved.
- Clearance assumed that two targets never conflict, so a stopped cell could start into a listed conflict. It now checks the neighbour's target too.
- A hook was given a corrected `current` as a change, so a typing error would have retuned a radio.
- After a lost disk, an old `current` replaced a lock (P12). The lock now wins.
- With 412 members in conflict, each started a completion at once, and each completion reached most of the others: no verdict in 280 CPU s. The starts now double every 1.5 s.
  While a member waits, it starts no probe, because probes had moved 11 of 611 cells twice.

## Following confirmations

Conflicts came only from the `observed` field, and `confirm --channel` changed only clearance. Two neighbours therefore read `solved` with their radios on one channel. The same held for
a channel that was confirmed before the mode or after a lost disk, for a forced new cell, and for `set --current` with the value that the document already had.
Clearance now reports each confirmation to the agent, which saves a revision that observes the cell there.

| Option | Outcome |
| --- | --- |
| Compute conflicts from the claims | Rejected. A result is fixed for its epoch, and the leader counts conflicts from votes. |
| Write the channel into `current` | Rejected. Applying the unchanged table again would count as a correction, and move the cell back. |
| Refuse a confirmation off a lock | Rejected. The agent would then not protect the channel that the radio is on. |
| Observe a locked cell on its confirmed channel, and list the lock as a conflict | Built, and wrong (P12). A neighbour could then take the locked channel, and the lock was refuted at the cut-over. The cell now keeps its target, claims the confirmed channel, and is told to return. |
| Follow a channel outside the band plan | Rejected. The revision would be refuted, which tells the coordinator about a private cell. The cell returns to its target. |
| Let the epoch confirm the followed channel | Built, and wrong. At the start of the mode it dropped the claim of a return that had been instructed since. An epoch now releases no claim for a confirmation. |

A neighbour's new cell that has no other channel can refute a true correction. The refuted revision's exclusion then carries the corrected channel, and each neighbour that it conflicts with
lists that constraint in `excluded`. Before that, such a neighbour read `solved`.

Outside the mode, a confirmation changes no result: an assignment is a target, the cell is due to return to it, and the neighbours keep clear of its claims.

## A violated rule and its other cells

A rule over three or more cells was dropped whole once two observed cells violated it. Another cell could then start into it, and a new cell waited for ever, because the rule was not in force.
The observed cells are now divided into groups that each satisfy the rule, and each group binds the other cells. That is exact for the two separations. An intermodulation product can come from two groups,
so clearance checks those targets too. Checking only in clearance would have been safe, but the search would have kept choosing a target that never clears.

## A cut-over beside a frozen member

Only removals committed on an unverified link, so a change of the mode stayed `blocked` although nothing had to move. The counts are of seeds 1 to 400 with `--observation --losses`.

| Option | Outcome |
| --- | --- |
| Commit whenever the channels fit the own copy of the other end | 1 seed violated P1. A restored store had an old copy, and its neighbour was intact. |
| Commit only if the link was verified until a cold start | 7 seeds stayed blocked, because any own change makes such a link unverified. |
| Keep those cells observed, and save again once the link is verified | Not built. A replacement that needs such a cell to move would be refuted, so the link would never be verified. |
| Commit if the other member has answered that it has no record, and the channels fit the copy | Adopted. All those seeds pass. |

## Cells that move twice

Of 150 small random instances with random channels, the 83 with a solution moved 391 cells, none of them twice. The 67 without one moved 254 cells, 41 of them more than once.
Each variant of a refuted cut-over is a search of its own. Pinning the moved cells would leave solvable conflicts held, against P6. Finding all variants before any commit needs a joint search over variants, which does not exist.

## Measured

`medium` with 800 operators and 4,250 cells, in the simulator over the reference WAN. A fraction of the cells has a random `current`. Each row is one run.

| Random `current` | Conflicts | Cut-over, simulated s | Cells moved once | Moved twice |
| --- | --- | --- | --- | --- |
| 10% | 184 | 15 | 225 | 0 |
| 30% | 498 | 16 | 580 | 0 |

An ordinary first night on the second input takes 2.6 s, and moves 633 cells.
