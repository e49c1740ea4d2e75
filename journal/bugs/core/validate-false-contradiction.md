# `validate` found a contradiction in solvable tables

Found by a model.

**Symptom.** Frequencies with an offset of 48 channels exited with 3 without `--band-plan`.

**Cause.** The frequencies were converted with an assumed unit, and the plain numbers were not.

**Fix.** For the search, a rule that mixes the two notations is left out, or its minimum distance becomes 1, which every plan implies. The output names those rules.

**Test.** `tests/product/test_validate_without_plan.py`
