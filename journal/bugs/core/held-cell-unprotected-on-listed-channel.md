# A later save moved a cell onto the channel of a held new cell

Found by the `guard2` tester (a model), on real processes.

**Symptom.** A list edit took a cell's channel away, and the cell was cleared onto the `current` of a held new cell.

**Cause.** The check added the new cell to the document in force, which then seemed to allow those channels.

**Fix.** If a held rule exposes such a cell, later list edits and rules that force a move in its component are held. A move that a constraint forces is still open (`neighbour_moves_no_cell_onto`).

**Test.** `test_no_later_save_moves_a_cell_onto_the_current_channel_of_a_held_cell` in `tests/core/test_held_neighbours.py`.
