# A copy undid `unshare` beside an own constraint

Found by a model.

**Symptom.** After `restore`, `apply` and `unshare`, the neighbour's copy restored a lost acceptance, which retuned the cell.

**Cause.** `DecisionLog.record_save` guessed from the document whether a write withdrew all consent on a cell: it did if the cell was no longer shared.
An own constraint keeps it shared. The same guess [dropped other acceptances](../consent/withdrawal-drops-another-acceptance.md).

**Fix.** A decision covers what the operator named. `unshare` and the removal of the last acceptance send the same patch, so no guess is right for both,
and `unshare` now adds `?unshare=true`. Ending standing consent and removing the cell also cover the whole cell. Own constraints no longer count.

**Cost.** `unshare` of 0.6.0 gets 400 from an agent of 0.5.0. The command of 0.5.0 withdraws only the acceptances that it lists.

**Tests.** `test_withdrawal_covers_a_lost_acceptance_only_if_it_names_the_cell` and `test_only_unshare_withdraws_an_acceptance_that_the_backup_lacks`.
