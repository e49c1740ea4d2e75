# A band plan that only agents hold reaches no new member

Found by the `backups` reviewer (a model), in a caveat of the docs.

**Symptom.** Against O7 and P12, after the loss of every replica's disk a new member gets the backup's plan or none, so it can take a withdrawn channel.

**Cause.** Agents keep the newer plan, and do not return it. Unlike a revocation, it has no signature.

**Fix.** None: it is open. Not tried: signing plans, so that any agent can return one. Publishing the plan again ends it.

**Test.** `tests/coordinator/test_lost_policy.py::test_band_plan_that_only_agents_hold_reaches_a_new_member`
