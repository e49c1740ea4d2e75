# The cut-over tied an unrelated save to a held one

Found by the `guard` tester (a model), on real processes.

**Symptom.** A list edit during the cut-over stayed held with an earlier typo on another cell.

**Cause.** The agent's own save changes every cell, so it joined the units of both.

**Fix.** The end of a cell's observation is no longer recorded as an edit of an entry that a pending save has changed. Two saves that both follow a pending cut-over can still be joined through it.

**Test.** `test_cut_over_does_not_tie_a_later_save_to_a_held_one` in `tests/core/test_held_independence.py`.
