# A what-if fitted by moving a cell that a held withdrawal pins

Found by the `record` tester (a model), on real processes.

**Symptom.** The answer was `fits`, and the save never came into force.

**Cause.** Only attempts at saved revisions had pins.

**Fix.** The preview takes its pins from the function that the attempts use. The local answer keeps them, and a searched answer that moves one is `undecided`.

**Test.** `test_what_if_fits_beside_a_held_withdrawal_only_if_the_save_comes_into_force` in `tests/product/test_preview_agreement.py`.
