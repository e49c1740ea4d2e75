# `restore` forgot the shown channel that was in force

Found by a model.

**Symptom.** A neighbour had been shown two channels. After a `restore` over the intact store, with the neighbour offline, the count was 1, and not marked as a lower bound.

**Cause.** `collect_disclosure_rows` copied only the disclosure rows, which need not have the channels of the committed links.

**Fix.** It adds the own channels of the replaced store's links. Counts that an earlier restore has lost are not recovered.

**Test.** `tests/product/test_restored_disclosure.py::test_restore_counts_the_channel_in_force_while_the_neighbour_is_offline`
