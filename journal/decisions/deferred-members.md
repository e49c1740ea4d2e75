# A first constraint on an offline member

## Problem

Creating a link needs both ends, so one offline member blocked the whole revision that named it, and every later edit. With 1% offline, a hub with 300
neighbours finds them all online 5% of the time.

## Options

| Option | Why not |
| --- | --- |
| Commit the revision, and mark the link as pending | The two revisions in force may then contradict each other. A revision in force would have to be refutable, a cold solve could become unsatisfiable, and the returning member's unrelated change would be refuted by the declarer's constraint. If both ends do it, neither fails alone. |
| Save a reduced document as an extra revision | Revision numbers are the user's, in `If-Match` and `?revision=`. |
| Put a reduced form of the same revision into force | Chosen. |

`Revision.deferred` names the members whose declarations are left out. To the commit rule, the proofs and cold solves it is an ordinary revision that is older than the whole
one. The whole one is an ordinary change, blocked until one of those members returns. Two operators in force without a link therefore still have no binding constraint.

The price is that one revision number can be in force and refuted at once. The result is then `unsatisfiable`, and its `in_force` has the same number.

## Details that were wrong at first

- A revision that only shares a cell with the offline member has no constraint to list, but that member may have declared one on the cell. `solved` would be false, so every deferred member is in `unverified`.
- A member that is online and only slow is not deferred. Under overload, `chanmesh run` would otherwise end with `incomplete`.
- Fault seed 133: an older attempt created the link while a newer one that deferred the member was running. The newer one then removed a constraint in force. It now aborts.
