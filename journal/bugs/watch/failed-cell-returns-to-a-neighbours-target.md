# A failed cell was put back on a channel that a neighbour had started on

Found by the simulator, seed 950129 with `--faults --radios`.

**Symptom.** A run moved a radio from 1 to 0 and failed. A later epoch gave a neighbour's cell 1, and its operator started it without clearance, as
`clear --force` can. The next event's `transmit` put the first radio back on 1.

**Cause.** The stored claims of a neighbour's cell may lack its target. The gate added that target by itself, and the check of repeated channels did not.

**Fix.** `NeighbourClaims.collect_possible_channels` gives both the same bound.

**Test.** `tests/clearance/test_kept_channels.py::test_failed_cell_does_not_return_to_the_target_of_a_neighbour`.
