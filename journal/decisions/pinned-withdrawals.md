# A saved withdrawal pins its cell

Status: built.

## Problem

Consent ends when the revision that withdraws it commits. While that revision was refuted or undecided, the neighbour could still retune the cell.

## Options

| Option | Why not |
| --- | --- |
| Drop the constraint at the save | The neighbour would read `solved` without a protection that it relies on (P12). |
| Add a lock to the revision in force | A proof could use the lock, and refute a neighbour with an entry that nobody wrote (P3). |
| Pin the cell as an assumption | Chosen. |

The search already treats an offline member's channels as assumptions. A pin is the same under the name `operator/`, so nogoods carry it, and an
empty nogood that depends on it gives `blocked`. The operator's own attempt still moves a cell that its list or the band plan forces to move.
