# Statements: who says where a radio is

Status: built.

## The problem

Five places held "where is this radio": `Cell.current`, `Cell.observed`, a row of the observation mode, the row of clearance, and the state of `watch`.
Four functions each guessed from a different pair of documents whether the operator had stated a channel. Ten bugs of 0.7.0 came from those guesses.

## Decisions

- **`CellRow.confirmed` is the one owner.** `StatementFinder` decides once, in `check_edit`, what a write states, and clearance stores that in the save's transaction.
- **`observed` is a function** of that row, the target, the lock and the band plan. The agent saves again whenever the function's value differs from the saved one.
- **A copy states nothing.** That covers a revert, the value that `get document` would write, a `current` that equals the file's own `observed`, and the value that such a copy has replaced.
- **Outside the observation mode, a file's statement releases no claim.** A file can be old in ways that the agent cannot recognise, and then costs a wait instead of a conflict.

| Option | Outcome |
| --- | --- |
| Ignore a table's `current` outside the mode, with a notice | Rejected. A neighbour would be cleared onto a channel that the operator has named. |
| Confirm it fully | Rejected. Applying an old spreadsheet would release the channel that the radio is on. |
| Keep the saved `current` when an export is applied | Rejected. The agent would serve another document than the acknowledged one. It stores the replaced value instead. |
| Let `get document` keep the old `current` | Rejected. After a lost disk, the export would retune the private cells. |
| After a loss, observe a cell that is confirmed off its lock where it is | Built, and wrong: P12 failed on 2 of 200 seeds. The target stays, and the cell waits for the cut-over. |
| Observe every cell with a conflicting target on its last confirmed channel | Built, and wrong on 1 of 400 seeds: a lost run had moved the radio. It now needs a cell that no run and no person was cleared for. |

## Costs

- A correction that returns to the value from before an export needs `confirm`. The command says so.
- An operator that follows `assignment` without clearance and never confirms can see a conflicting target return to its last confirmed channel in the mode.
