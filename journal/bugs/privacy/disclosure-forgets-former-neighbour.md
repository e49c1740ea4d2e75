# The disclosure counts forgot former neighbours

Found by a model.

**Symptom.** After `unshare`, `revoke` or `leave`, `get disclosure` omitted the channel in use.

**Cause.** That channel was taken from the present links, and logged only when the cell moved. Removing a cell erased its log.

**Fix.** Every change of a committed link logs the own channels that leave it. A removed cell keeps its row. What earlier releases forgot cannot be regained.

**Test.** `tests/product/test_disclosure_records.py::test_former_neighbour_stays_counted`
