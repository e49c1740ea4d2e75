# A replacement without the key moved a cell onto an offline neighbour's channel

**Found by** a test on real processes, which followed the runbook's row for a disk without a backup or a key.

**Symptom.** The operator had accepted a constraint of a neighbour that was offline, and applied its original file, which has no `accepted`. The replacement committed at once, and the cell went back to the file's `current`, which was the neighbour's channel. The manual said that the document waits for offline neighbours.

**Cause.** A replacement waits only for the operators that it names. A file without `accepted` takes the draft's acceptances, and the draft had no end for a neighbour that had not answered. So the document did not name it.

**Fix.** Such a file is refused until the neighbour has answered, unless the operator states the section or passes `--defer-offline`. Saving it and adding the acceptance later was rejected, because the confirmed document is final.

**Test.** `tests/product/test_frozen_agent.py`.
