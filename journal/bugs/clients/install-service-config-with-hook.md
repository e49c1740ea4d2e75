# `install-service` accepted settings that its units refuse

Found by the `tools` tester (a model).

**Symptom.** With `exec` in the file of `--config`, the agent's unit exited with 2, and the unit of `watch` had no hook. A `--backup` inside the data directory failed every day.

**Cause.** The command checked the file against its own options, but only the agent reads it later.

**Fix.** Both are refused before a unit is written, with the flag to use. Copying the file's values into the units was rejected, because later edits of the file would then be ignored.

**Test.** `test_user_units_are_replaced_only_by_force_and_bad_options_write_nothing`.
