# An error message truncated the name of a section

**Symptom.** `remove accepted birch/k` answered "unknown accepte 'birch/k'" if that entry did not exist.

**Cause.** `model/editing.py` formed the singular of a section's name by dropping its last letter.

**Fix.** It drops only a final `s`.

**Test.** `tests/product/test_blocked_withdrawal.py::test_removal_of_an_unknown_decision_names_its_section`
