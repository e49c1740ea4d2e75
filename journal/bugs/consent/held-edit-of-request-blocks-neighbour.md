# A pin was guessed from the own document

Found by the `core` tester (a model). The opposite fault was a known issue of 0.7.0.

**Symptom.** A held edit of an unbound constraint pinned its cell against every change of that neighbour, which stayed `blocked` although it had standing consent, and no status said why. A held edit of a bound constraint pinned nothing, so a neighbour that mirrored the old terms moved the cell.

**Cause.** An own constraint consents to equal terms of the neighbour. `find_pins` did not look at what the neighbour proposed, and guessed that it would mirror exactly the unbound ones.

**Fix.** The pins are computed from the declaration that the neighbour sends in the attempt, by the same difference of grants as every other withdrawal. A running search gets such a pin when the declaration arrives. The status lists the pin until the next save.

**Test.** `tests/core/test_pinned_withdrawals.py`, and `test_edited_constraint_moves_no_cell_for_a_neighbour_that_mirrors_its_old_terms`.
