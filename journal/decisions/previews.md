# A what-if chooses its document as a save does

## Problem

Testers found ten ways in which a what-if and its save disagreed. The what-if had its own rule for held entries ("leave out all that the edit does not touch"),
its own list of restrictions, and its own costs. Each later feature had been added to the save alone.

## Options

| Option | Outcome |
| --- | --- |
| Add each missing case to the what-if's copy | Rejected. Three more cases were found while this was written. |
| Save into a copy of the agent, and step that copy | Rejected on reading. The copy has no leader, so it gets no verdict, and a hub's store is too large to copy for each preview. |
| Call the save's own functions with the unsaved document in place of the saved one | Chosen: `held/preview.py`. |

The save's functions read the saved document from the store, so three of them got it as a parameter: the units, the restrictions and the pins.

A save learns of contradictions by failing. A what-if does the same: the core of an `unsatisfiable` answer joins the known proofs, and the what-if repeats
while that makes the save hold something other than the edit. The edit itself is never left out, because the answer has to be about it.

One `Preview` is the input of the local check, of the disclosure check and of the search, so what is checked is what is sent.

## Costs

- Beside a held withdrawal, a what-if that needs the neighbours asks for confirmation, because its search still uses the withdrawn share.
- A what-if that removes a constraint or a consent and needs the neighbours asks for confirmation too.
- Each repetition that asks the neighbours is charged to their budgets.
