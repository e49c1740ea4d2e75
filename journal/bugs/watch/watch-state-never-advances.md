# `watch --state FILE --count 1` printed one old result for ever

Found by the `interfaces` tester (a model).

**Symptom.** A later retuning was never printed.

**Cause.** A result that changed no channel was counted, but its epoch was not saved.

**Fix.** Every printed result advances the stored epoch.

**Test.** `tests/product/test_watch_instructions.py::test_state_file_passes_a_result_that_retunes_nothing`.
