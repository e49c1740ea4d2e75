# A band plan that only agents hold reaches no new member

Found by a model, in a caveat of the docs.

**Symptom.** Against O7 and P12, after the loss of every replica's disk a new member gets the backup's plan or none, so it can take a withdrawn channel.

**Cause.** Agents kept the newer plan, and did not return it. Unlike a revocation, it had no signature.

**Fix.** Each replica signs the plan and the feature level in the policy that it sends. A host stores that copy, and returns it to a replica whose policy lacks a part of it.
The replica verifies it and passes it to the leader (`coordinator/policy_copies.py`).

**Cost.** One more file at each host and replica. Agents and replicas of 0.5.0 take no part. Until the first agent connects, no running process has the plan.

**Test.** `tests/coordinator/test_lost_policy.py::test_band_plan_that_only_agents_hold_reaches_a_new_member`, and the three tests before it.
