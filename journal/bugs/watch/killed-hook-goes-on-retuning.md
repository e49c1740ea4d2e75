# A hook that had timed out could go on retuning

Found by the design review of 0.7.0 (a model).

**Symptom.** A child whose parent had exited survived the kill.

**Cause.** The kill followed parent ids.

**Fix.** A supervisor leads a session for each hook, kills all of it, and reports the failure only once it is empty. It also ends the hook of a killed `watch` at its timeout.

**Test.** `tests/product/test_watch_processes.py::test_timeout_kills_every_process_of_the_hook`.
