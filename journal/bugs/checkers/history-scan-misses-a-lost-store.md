# The history check reported "P11 unbound is wrong" before a lost disk

**Found by** `history_load.py` with lost disks, in two runs. It was a false report.

**Symptom.** In 20 epochs before `op7` lost its disk, its neighbour did not list a constraint as unbound, and `op7` had no result.

**Cause.** The recorder reads a store's epochs before it deletes the store. That process had been started 0.6 s earlier, for the loss of another operator's disk, and both scans returned nothing.
The last scan then recorded the new store's 404 for each epoch, which the checker took for a member without a document. The other run's history was not kept.

**Fix.** The recorder repeats the scan until it has every known epoch, or a store that has answered returns no further one, for up to 30 s. The checker is unchanged.

**Cost.** The disk of an agent that is behind is lost one scan of 3 s later. The first version waited for that agent to catch up, which made the fault milder.

**Test.** `tests/test_history_scripts.py::test_scan_before_a_loss_is_repeated_until_it_has_every_epoch`, and the next test.
