# An older export accepts terms that were declined (open)

Found by the `core6` tester (a model).

**Symptom.** After a lost disk, it needs no confirmation, and the cell is retuned.

**Cause.** By reading, `find_omissions` compares acceptances by name only.

**Fix.** None was attempted.

**Test.** `scripts/reproductions/history/older-export-accepts-declined-terms.py`
