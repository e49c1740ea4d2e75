# A preview forgets a blocked change after an outage

Found by a model. It breaks A16.

**Symptom.** A neighbour's change is blocked. The coordinator is down for 20 s, and the agent restarts. `unlock --dry-run` then says that no cell would be retuned,
but the save releases that change, which moves the cell. After an outage of 3 s, the preview has its warning.

**Cause.** `WhatIfTable._track_blocked_change` stores the active peers of each blocked attempt. The store has the neighbour's name when the agent stops, and an empty list after the restart,
so an attempt has closed without an active peer. It is probably the one that the agent resumed.

**Fix.** The row has the neighbours of all that owner's blocked attempts, until one is solved or none was blocked for five minutes.

**Cost.** If the owner replaces one blocked change with another, a preview may warn of a neighbour that only the first involved.

**Test.** `tests/core/test_resumed_blocked_attempt.py` injects the closure, because the same faults did not cause one in the simulator.
`scripts/reproductions/history/preview-forgets-blocked-change-after-outage.py` shows it on real processes.
