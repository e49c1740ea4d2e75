# A backup's acceptance returned after its withdrawal

**Found by** a model. After `restore` and `apply`, a withdrawn acceptance bound again.

**Cause.** Only a copy corrected the backup's entries, and a neighbour without a link had none.

**Fix.** A reply now says that there is no link, which drops the entries. So does a neighbour's absence from the registry's list.

**Test.** `tests/core/test_lost_entries.py::test_acceptance_of_a_backup_is_dropped_if_its_link_is_gone`.
