# Outside the observation mode, a table's new `current` had no effect and no notice

Found by the user trial of 0.7.0 (a model), and for `add cell --replace` by the `interfaces` tester (a model).

**Symptom.** The save was `solved`, and ON AIR kept the old channel.

**Cause.** Only `set --current` confirmed.

**Fix.** A new value counts and is claimed. It releases no other claim, because the file may be old. The command names each cell whose value was taken for a copy. `add cell --current` confirms like `set`.

**Test.** `tests/clearance/test_statements.py::test_edited_current_counts_outside_the_mode_and_releases_no_channel`.
