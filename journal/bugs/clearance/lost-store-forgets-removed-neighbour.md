# A lost store forgot its constraints on a neighbour's removed cell

Found by a reading of the documents of 0.7.0 (a model), which had it as a limit.

**Symptom.** After a lost disk, a cell started on the channel of a neighbour's cell that was removed and still on the air.

**Cause.** Only the lost store had kept the constraint. The checker of the air excused such a start.

**Fix.** The owner of the removed cell keeps the constraints too, and sends them in its reports. After a loss, a cell waits for one report from each neighbour that it is
shared with, also without a constraint. That delays it while such a neighbour is offline. The checker's exemption now covers only the store that had the removed cell.
A cell that a replacement lacks, and that neither a record nor an online neighbour knows, has no reachable copy.

**Test.** `tests/clearance/test_lost_statements.py::test_lost_store_keeps_clear_of_a_removed_cell_of_its_neighbour`.
