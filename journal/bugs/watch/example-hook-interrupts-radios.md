# The first start made the example hook switch every radio off and on

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** The hook switches off each cell whose old channel is not `null`, and the first event now has the confirmed ones.

**Cause.** `changes` cannot say that a radio is on no other channel.

**Fix.** The event lists such cells in `unchanged`, which the example skips. A copy of the old example still interrupts them once, as the changelog says: an old channel of `null` was itself a wrong answer.

**Test.** `tests/product/test_watch_instructions.py::test_example_hook_switches_no_radio_off_at_the_first_start`.
