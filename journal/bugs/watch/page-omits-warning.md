# The page recorded an uncleared channel without a warning

Found by the `pages` tester (a model).

**Symptom.** It showed a green "recorded", where the command warns.

**Cause.** The page did not compare the channel with the cell's state.

**Fix.** It reads the state before each confirmation, and applies the command's rule.

**Test.** `tests/product/test_page_radios.py::test_confirmation_of_an_uncleared_channel_warns_as_the_command_does`.
