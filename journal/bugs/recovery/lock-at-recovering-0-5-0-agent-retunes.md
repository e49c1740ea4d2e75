# `lock` retuned a cell at a recovering agent of 0.5.0

Found by a model.

**Symptom.** After a lost disk, `lock` took the file's `current` and not the channel in force.

**Cause.** 0.5.0 sends no `has_unknown_channels`.

**Fix.** `lock` also refuses if a revision is in force and the agent gives no channels.

**Test.** `tests/product/test_outdated_input.py`
