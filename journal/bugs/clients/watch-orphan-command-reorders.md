# The command of a stopped `watch` overwrote later changes

Found by a model.

**Symptom.** After SIGTERM and a restart, the old run for x = 2 finished after the new one for x = 3.

**Cause.** Nothing waited for the command of a `watch` that had ended.

**Fix.** `watch` postpones the first signal until the run is recorded. For SIGKILL, a wrapper shell holds a POSIX record
lock, which the next `watch` waits for. An inherited `flock` was rejected, because a daemon that the command starts
would hold it for ever.

**Cost.** One more shell for each run, and a lock file beside the state file. A command that hangs also delays the next
`watch`.

**Test.** In `tests/product/test_watch.py`: `test_command_of_a_stopped_watch_ends_before_the_next_run`.
