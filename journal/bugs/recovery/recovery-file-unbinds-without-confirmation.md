# An older file unbound a constraint after a lost disk

**Found by** a model. An unforced `apply` dropped standing consent that only the lost revisions had.

**Cause.** The guard compared with the saved document, which was empty.

**Fix.** It compares with the neighbours' copies. Standing consent that no constraint needs is only named, so that the recovery of the quick start needs no `--force`.

**Test.** `tests/product/test_restored_consent.py::test_waiting_replacement_lists_and_keeps_the_constraint_of_an_online_neighbour`.
