# A cut-off agent unbound a mirror on a link that it had only voted for

Found by a model.

**Symptom.** The agent missed the epoch that created the link. Removing its constraint then unbound the neighbour's mirror without confirmation (V11).

**Cause.** Only committed links counted as possibly outdated.

**Fix.** So do the links of stored votes.

**Test.** `tests/product/test_cut_off_writes.py::test_constraint_on_a_link_that_is_only_voted_may_be_mirrored`
