# An older export dropped the acceptance of an offline neighbour

Found by a model.

**Symptom.** After a lost disk, an unforced replacement unbound a constraint whose declarer returned later.

**Cause.** Only the guard of the write compared `accepted`. The comparison with a late copy did not.

**Fix.** Both use `find_omissions`, which now covers acceptances. If the registry lost the state too, a late copy may be older than the file, so the file's section wins.

**Test.** `tests/core/test_loss_detection.py::test_unconfirmed_replacement_without_the_consented_terms_is_a_loss`
