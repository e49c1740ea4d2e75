# `unshare` after a lost disk reported success while the consent held

Found by a model.

**Symptom.** Behind a blocked replacement, the command exited with 0 and `status` listed nothing (V10).

**Cause.** Pending withdrawals were found by comparing with the document in force, which was lost.

**Fix.** The standing and mirrored consent in the neighbours' copies is compared too. A model showed that an offline neighbour has sent no copy, so for such a one the recorded `unshare` counts. That needs a lost document: a model showed that an intact store reported its old withdrawals.

**Test.** `tests/product/test_cut_off_writes.py::test_withdrawal_behind_a_blocked_replacement_says_that_the_consent_still_holds`
