# A copy undoes `unshare` beside an own constraint (open)

Found by the `core6` tester (a model).

**Symptom.** After `restore`, `apply` and `unshare`, the neighbour's copy restores a lost acceptance, which retunes the cell.

**Cause.** By reading, `DecisionLog.record_save` records no withdrawal while an own constraint names the cell.

**Fix.** None was attempted.

**Test.** `scripts/reproductions/history/copy-undoes-unshare-beside-own-constraint.py`
