# A waiting request for instructions returned without a run when its cell became clear

Found by the `gate` tester (a model), in the first check of the links.

**Symptom.** A second request was needed.

**Cause.** The request ended once no cell was `waiting`, before the check of the links had its answer.

**Fix.** It waits for that answer too.

**Test.** `tests/product/test_link_checks.py::test_waiting_request_for_instructions_gets_the_run_once_its_cell_is_clear`.
