# `watch` skipped changes after a move to a new cooperative

Found by a model.

**Symptom.** With its old state file, the command got only the last of three moves, up to 30 s late (C5).

**Cause.** The feed kept polling above the epoch of the file.

**Fix.** It continues from the latest epoch, also if that is lower.

**Test.** `tests/product/test_watch.py::test_state_file_with_an_epoch_of_another_cooperative_skips_no_change`
