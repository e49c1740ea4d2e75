# The first event said that live radios were off

Found by the `trial` tester (a model).

**Symptom.** `changes` had `null` as the old channel of a confirmed cell.

**Cause.** The old channels came from the empty record of `watch`.

**Fix.** The first start is a run, whose old channels are the confirmed ones.

**Test.** `tests/product/test_watch_instructions.py::test_first_event_is_a_run_with_the_confirmed_channels`.
