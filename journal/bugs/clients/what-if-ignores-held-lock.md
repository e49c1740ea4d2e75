# A what-if fitted by retuning a cell whose lock was in a held save

Found by the `core` tester (a model), on real processes.

**Symptom.** The answer was `fits` with the locked cell moved. The save was held.

**Cause.** The what-if replaced held entries by their versions in force, and had its own copy of the restrictions, without the saved locks.

**Fix.** The what-if takes its document from `held/preview.py`, which calls the save's own `HoldChooser` and `restrict_document`
([decision](../../decisions/previews.md)).

**Test.** `test_lock_of_a_held_save_restricts_the_what_if` in `tests/product/test_preview_agreement.py`.
