# A restore bound a withdrawn consent again while the replacement was refuted

**Found** by a model that reviewed [the listing of outdated ends](../recovery/link-verified-before-replacement.md), in process. It broke P11.

**Symptom.** A store and the registry went back to before a withdrawal that had been in force, and the replacement was refuted or undecided.
The repair of the link bound the neighbour's constraint again, which retuned the member's cell.

**Cause.** A repair uses the revision in force, which was the backup's.

**Fix.** The mark of an outdated end also names each acceptance or standing consent that binds a constraint, and that both the neighbour's copy and the saved revision lack
(`core/agent/outdated_ends.py`). Both ends then leave that constraint unbound, as before the loss, and list the link until an unmarked revision commits.
A revision that gives the consent again cannot commit on an unverified link without the neighbour. Suspending the link was rejected: it would unbind its other constraints too.

**Left as it was.** Consent that the copy or the saved revision may continue in another form, a cell that the saved revision removes, and a neighbour on 0.5.0
or without a state. The cell stays shared, and `status` still lists the withdrawal as not in force.

**Later fix.** Mirrored consent retuned the cell even if the replacement was satisfiable. A mark now names the own constraint, which then neither gives nor gets consent by its equal terms.
It still binds if the neighbour accepts it or gives standing consent. Voiding that too was rejected: an end without constraints or acceptances looks like one of 0.5.0,
so the neighbour's removal of its last constraint would end the mark's effect, and bind a constraint.

**Open.** In two of these cases the repair still retunes the cell. Each is an expected failure in `tests/core/test_recovery_limits.py` (`test_lost_withdrawal_`).

- If the replacement removes the cell, the copy does not show whether the lost revision withdrew the consent or removed the cell.
  In the second case, a mark would bring the cell back into force on a channel that the neighbour may have taken since. Both executions were run, and the neighbour's link is equal in them.
- A neighbour on 0.5.0 ignores the mark, and both ends must bind the same constraints. Leaving the consent out of the declaration itself was not tried.

**Cost.** Both checkers of P6 allow the listing in this case too. The neighbour is `incomplete` anyway, because its constraint is unbound.

**Test.** `tests/core/test_outdated_ends.py`, from `test_withdrawn_consent_does_not_move_a_cell_behind_a_refuted_replacement` on.
`repair-binds-withdrawn-consent.py` and `repair-binds-withdrawn-mirror.py` in `scripts/reproductions/history/` show it on real processes.
