# A restored link passed the guard

**Found by** a model. After `restore` beside an offline neighbour, a patch unbound a constraint that the backup lacked, without 409.

**Cause.** The guard trusted the other end of an unverified link.

**Fix.** Every withdrawal towards an `unverified` neighbour needs confirmation.

**Cost.** Such a write needs `--force` even if it unbinds nothing.

**Test.** `tests/product/test_write_guards.py::test_unverified_link_of_a_restored_store_passes_no_guard`.
