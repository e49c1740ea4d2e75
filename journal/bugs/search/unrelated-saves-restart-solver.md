# Unrelated saves restarted the SAT solver

Found by a model.

**Symptom.** A refutation of 65 s had no verdict after 240 s, while the participant edited an unrelated cell's list every 5 s.

**Cause.** That of [the starved search](search-starved-by-unrelated-edits.md).

**Fix.** The same.

**Test.** `tests/search/test_unrelated_edits.py`
