# Older terms under the same name passed the recovery guard

Found by a model.

**Symptom.** After a lost disk, an unforced file with older accepted or mirrored terms unbound a neighbour's constraint.

**Cause.** The guard compared names.

**Fix.** It compares terms. A neighbour on 0.5.0 does not say what it mirrors, so any other terms on a cell without standing consent then need confirmation.

**Test.** `tests/core/test_loss_detection.py::test_unconfirmed_replacement_without_the_consented_terms_is_a_loss`
