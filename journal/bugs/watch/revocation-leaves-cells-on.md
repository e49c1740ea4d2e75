# The event `revoked` left cells on the air

Found by the `radios` tester (a model) and the `interfaces` tester (a model).

**Symptom.** It lacked a waiting cell, a new cell whose hook failed, and every cell if `watch` started later without `--state`.

**Cause.** The cells came from the record of `watch`.

**Fix.** The agent issues the stops, for every cell that it or the hook has ever been given.

**Test.** `tests/product/test_watch_instructions.py::test_revocation_switches_off_every_cell_without_a_state_file`.
