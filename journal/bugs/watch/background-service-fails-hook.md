# A hook that left a service running was never confirmed

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** A hook of 0.7.0 that ends with `nohup daemon &` was killed at its timeout, with that service, on every retry.

**Cause.** A run ended only once the hook's whole session was empty, whatever its exit code.

**Fix.** After a success the other processes are awaited for 10 s, and then left alone. After a failure they are killed.

**Test.** `tests/product/test_watch_processes.py::test_lasting_process_survives_only_a_hook_that_has_succeeded`.
