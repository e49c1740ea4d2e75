# A what-if made the save retune the cell whose window was closed

Found by the `core` tester (a model), on real processes.

**Symptom.** Of two cells of equal cost, the what-if moved the one with a closed window, and the save reused that answer.

**Cause.** Only the search knew the factor for a closed window.

**Fix.** `Cell.compute_retune_cost` serves the search and the local answer.

**Test.** `test_what_if_moves_the_cell_whose_window_is_open` in `tests/product/test_preview_agreement.py`.
