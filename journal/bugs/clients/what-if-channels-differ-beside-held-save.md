# Beside a held save, a save took other channels than its what-if showed

Found by the `core` tester (a model), on real processes.

**Symptom.** The what-if showed channel 9, and the save assigned 7.

**Cause.** The answer was stored under the document without the held entries, and looked up under the whole one.

**Fix.** `reuse_answer` looks up the document of the attempt, which is now equal to the preview's.

**Test.** `test_save_beside_a_held_one_takes_the_channels_of_its_what_if` in `tests/product/test_preview_agreement.py`.
