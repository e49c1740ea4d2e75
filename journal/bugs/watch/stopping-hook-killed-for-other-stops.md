# A hook that needed over 5 s to switch radios off was killed, once for each cell

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** 45 s after a revocation, all ten radios were on.

**Cause.** A hook with several stops counted as delaying each of them, and every single retry as delaying the others.

**Fix.** Stops share no hook with a start, and have their whole timeout. The delay before an early kill doubles until a hook succeeds.

**Test.** `tests/hooks/test_scheduler.py::test_hook_with_several_stops_has_its_whole_timeout`.
