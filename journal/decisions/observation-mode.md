# The observation mode

Status: built. [docs/observation.md](../../docs/observation.md) describes the behaviour.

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
