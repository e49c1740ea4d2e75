# A cut-off agent told its notifier to start a cell into a conflict

Found by the `gate` tester (a model).

**Symptom.** The notice had a target that a new constraint ruled out.

**Cause.** Only a notifier's first poll checked the links.

**Fix.** Each reply to a notifier waits for that check.

**Test.** `tests/product/test_link_checks.py`.
