# A withdrawn mirror bound again beside another constraint on its cell

Found by a model.

**Symptom.** After a restore of the store and the registry, the repair retuned the cell (P11).

**Cause.** [The mark](repair-binds-withdrawn-consent.md) was omitted if the cell had any constraint on that neighbour.

**Fix.** Only a constraint on the same two cells can continue the consent.

**Test.** `tests/core/test_outdated_ends.py::test_withdrawn_mirror_stays_void_beside_a_constraint_on_another_cell`
