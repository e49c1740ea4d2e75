# A resumed `watch` overwrote a later confirmation with "off"

Found by the `radios` tester (a model).

**Symptom.** After a readmission, a neighbour was cleared for the channel that a person had confirmed.

**Cause.** `watch` confirmed the cells of its last `revoked` event as off, whatever had happened since.

**Fix.** `watch` states nothing. The agent stops such a cell again if it is still `unknown`, and only that run confirms it.

**Test.** `tests/product/test_watch_instructions.py::test_resumed_watch_keeps_a_confirmation_that_followed_the_readmission`.
