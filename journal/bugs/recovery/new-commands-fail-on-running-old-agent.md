# `unshare` and `revert` failed while the agent still ran 0.5.0

Found by a model.

**Symptom.** Between the package's upgrade and the agent's restart, both exited with 2.

**Cause.** Two fixes added query parameters, which 0.5.0 refuses.

**Fix.** The client repeats the refused write without them, which gives the behaviour of 0.5.0.

**Test.** `tests/product/test_outdated_input.py::test_unshare_and_revert_work_with_an_agent_of_0_5_0`
