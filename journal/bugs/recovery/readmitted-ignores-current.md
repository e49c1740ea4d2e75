# A readmitted member's `current` was ignored

Found by a model.

**Symptom.** After `leave` and a readmission, a cell returned to its channel from before the `leave`.

**Cause.** The store keeps the last channels, and the search took them for committed ones.

**Fix.** The header records the removal, and `current` then takes precedence. Deleting the channels instead would retune the cells that have no `current`.

**Test.** `tests/core/test_needless_retuning.py::test_readmitted_member_starts_from_current_or_else_from_its_last_channels`
