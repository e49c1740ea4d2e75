# `is_enforced` stayed true beside a blocked constraint

Found by a model.

**Symptom.** A running `watch` delivered nothing after a save that stayed pending. A new one gave `is_enforced: false`.

**Cause.** A save decides no epoch, so it ended no long poll, and the client dropped results whose epoch had not grown.

**Fix.** `watch` polls the agent's status while a long poll waits, and delivers a result of the same epoch if it
differs. A replay counts as `pending` while a revision is pending. A save that reaches no coordinator gives an
`unconfirmed` run. Short polls were rejected, because each asks the leader. So was ending the long poll at a save, which
misses one between two polls and changes the API.

**Cost.** One local status request a second, or 5% of the agent's time at most until a request takes 1.5 s.

**Test.** In `tests/product/test_watch.py`: `test_blocked_save_ends_enforcement_without_an_epoch`,
`test_save_without_a_coordinator_ends_enforcement`.
