# A past epoch changes from `incomplete` to `solved`

**Found** by the simulator (loss seed 15111000263), and traced by a model. **Open.** The epoch's channels do not change, and they satisfy every constraint.

**Symptom.** n restarts under a new leader beside the offline m, and lists m in that leader's first epoch. After a silent rollback of the registry and of n's disk, it reports the same epoch as `solved`.

**Cause.** The listing is decided in a later epoch, which both have lost. m is back when n connects to the next leader, so that one lists nothing.

**Two executions.** In one, n and m were offline for the first leader's whole term. In the other n connected, and then its disk and the registry went back. Every disk is equal in both.

**Failed attempt.** Answering 404 for every epoch of a leader that the member has missed is one line in `_check_rollback`, and passed the expected failure.
It also took those epochs from the first execution, which needs only an outage across two failovers and no loss. It was not kept.

**Test.** `tests/core/test_lost_listing.py::test_listed_epoch_is_not_solved_after_a_disk_goes_back`, whose case with an old registry is an expected failure. The next test has the first execution.
