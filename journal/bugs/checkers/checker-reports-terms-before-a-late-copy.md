# The simulator reported forgotten terms before an offline neighbour returned them

**Found by** the simulator: loss seed 15200001816 (P11, "forgets the terms"). It was a false report.

**Symptom.** The declarer restores a backup from before its edit of an accepted constraint, while the neighbour is offline. Its replacement comes into force with the link `unverified`.

**Cause.** A further revision followed before the neighbour returned its copy. Only that one adopted the earlier terms, and the checker required them of both.
No channel had moved, and the terms bound in the first epoch in which the link was verified.

**Fix.** The checker accepts that only if the declarer has lost its disk, neither cell of those terms moves until the declarer verifies the link, and its revision then has the terms.

**Tests.** The last three in `tests/simulator/test_regained_terms.py`. Terms that do not return, and a cell that moves, are still reported.
