# `birch/007` became `birch/7` if another neighbour had a cell `7`

Found by the `sheets` tester (a model).

**Symptom.** The constraint was saved on a cell that does not exist, and stopped binding.

**Cause.** The cells of all neighbours were checked as one set of names.

**Fix.** Each neighbour has its own set.

**Test.** `test_neighbours_cell_is_compared_with_that_neighbours_names_only`.
