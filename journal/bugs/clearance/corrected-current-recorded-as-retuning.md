# A corrected `current` was recorded as a retuning

Found by the user trial of 0.7.0 (a model).

**Symptom.** `get retunings` blamed an edit of the channels, and `set` printed "Not retuned to the target".

**Cause.** Every new target was a move in the history.

**Fix.** A new target of an observed cell is no move.

**Test.** `tests/clearance/test_statements.py::test_correction_is_no_retuning`.
