# After a lost disk, `apply --dry-run` named a withdrawal that `apply` did not make

Found by a model.

**Symptom.** The preview of a file without `accepted` said that it withdraws consent. The save kept it.

**Cause.** The preview sent an empty section where the save sent none.

**Fix.** Both send the same sections.

**Test.** `tests/product/test_lost_disk.py::test_preview_of_a_replacement_keeps_the_consent_that_its_save_keeps`
