# A constraint was dropped beside a held save that displaces its cell

Found by the `guard2` tester (a model), on real processes.

**Symptom.** A neighbour was cleared onto the channel of a cell that a held edit of its duplex partner was to move.

**Cause.** The removal of a constraint waited only for a held edit of the cell's own list.

**Fix.** It waits for every earlier held restriction that rules connect to the cell, as the removal of a rule does.

**Test.** `test_removal_of_a_constraint_waits_for_a_held_displacement_of_its_cell` in `tests/core/test_held_neighbours.py`.
