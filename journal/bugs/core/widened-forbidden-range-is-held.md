# A widened forbidden range is held as a relaxation

Found by the `guard3` tester (a model), on real processes.

**Symptom.** A list edit is refuted. A later save widens a range of a `forbidden` constraint on that cell, and is held too, so the newly forbidden pair stays on the air. As a second range, it comes into force.

**Cause.** `_implies_constraint` compares `ranges` as sets of rows, and not by the pairs that they cover.

**Open.** It is a regression: in 0.7.0, the edit comes into force.

**Test.** `test_widened_forbidden_range_overtakes_a_held_list_edit` in `tests/core/test_held_constraint_edits.py`, an expected failure.
