# A cut-off agent replaced accepted terms without confirmation

Found by a model.

**Symptom.** An older export with other terms under `accepted` unbound a constraint that the agent had not seen (V11).

**Cause.** The guard for unknown links counted an acceptance only if its key was removed.

**Fix.** Other terms need confirmation too, unless they are those that the neighbour is known to declare.

**Test.** `tests/product/test_cut_off_writes.py::test_other_accepted_terms_need_confirmation_without_a_coordinator`
