# After `restore`, withdrawing one acceptance drops another (open)

Found by the `core6` tester (a model).

**Symptom.** Both cells ended on one channel. It was seen once, without a control.

**Cause.** By reading, `DecisionLog.record_save` widens the withdrawal to the whole cell.

**Fix.** None was attempted.

**Test.** `scripts/reproductions/history/withdrawal-drops-another-acceptance.py`
