# The installed agent stayed down after a late mount

Found by the design review of 0.7.0 (a model).

**Symptom.** If the data directory's disk was mounted after the service had started, the agent exited with 2, and systemd never started it again.

**Cause.** The unit named no mount, and took exit code 2 for a permanent error.

**Fix.** The units of the agent and the backup have `RequiresMountsFor`, and the agent's restarts after every exit, because a user's service manager does not see all mounts. A wrong setting is now logged once a second until it is corrected. The coordinator's and the relay's units have `StateDirectory`, which implies the mount.

**Test.** `test_commands_of_the_units_run_an_operator` reads the units. They were not run under systemd.
