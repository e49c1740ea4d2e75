# A `confirm` during a slow hook let a second hook run for the cell

Found by the `radios` tester (a model).

**Symptom.** The first hook tuned the radio to a channel that the second had released.

**Cause.** The confirmation dropped the running instruction, and nobody knew that its hook still ran.

**Fix.** Each poll lists the running hooks. Their cells get no run, and the agent claims their channels again.

**Test.** `tests/product/test_watch_instructions.py::test_confirmation_by_hand_starts_no_second_hook_and_releases_no_channel_of_the_first`.
