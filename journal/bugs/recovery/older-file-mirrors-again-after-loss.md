# After a loss, an older file gave withdrawn mirrored consent again

**Found by** a model.

**Symptom.** An unconfirmed file with a removed mirror bound the neighbour's constraint again.

**Cause.** `find_omissions` compared only standing and accepted consent with the copy.

**Fix.** It also names a mirror of terms to which the copy has no consent.

**Cost.** If the copy lacks the neighbour's declaration, any new terms on a cell without standing consent need confirmation.

**Test.** `test_copy_stops_an_export_with_a_withdrawn_mirror`.
