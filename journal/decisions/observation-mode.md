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

## Measured

`medium` with 800 operators and 4,250 cells, in the simulator over the reference WAN. A fraction of the cells has a random `current`. Each row is one run.

| Random `current` | Conflicts | Cut-over, simulated s | Cells moved once | Moved twice |
| --- | --- | --- | --- | --- |
| 10% | 184 | 15 | 225 | 0 |
| 30% | 498 | 16 | 580 | 0 |

An ordinary first night on the second input takes 2.6 s, and moves 633 cells.
