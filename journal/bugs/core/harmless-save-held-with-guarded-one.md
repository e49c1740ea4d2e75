# A save that only narrowed a list was held with an earlier, harmful one

Found by the `guard` tester (a model), on real processes.

**Symptom.** It stayed held, although its what-if said that it fits.

**Cause.** Every changed list of a tied cell counted as a cause of the lost rule, and the newest cause is held first.

**Fix.** The causes are the entries in force that forbid the channels. Only without those, the relaxed entries of tied cells count.

**Test.** `test_narrowed_list_of_a_tied_cell_is_not_held_with_a_guarded_save` in `tests/core/test_held_displacements.py`.
