# A failed `revoked` run was not repeated after a readmission

Found by a model.

**Symptom.** The command got the unprotected channel again as `unconfirmed`, while a neighbour used it.

**Cause.** The state file did not record the failed run, so it was repeated only while the agent was still refused.

**Fix.** The state file has `undelivered_removal`, which is delivered before anything else.

**Cost.** A readmitted operator's radios get the removal even if the next run returns the same channels. It has
`is_latest` false then.

**Test.** In `tests/product/test_watch.py`: `test_failed_revoked_run_is_repeated_after_a_readmission`.
