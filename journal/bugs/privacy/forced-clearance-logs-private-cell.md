# `clear --force` logged the cell's name

Found by the `privacy` tester (a model), on real processes.

**Symptom.** The default log had the name of a private cell.

**Cause.** The name was a field of the warning.

**Fix.** The field is gone.

**Test.** `tests/product/test_private_logs.py`.
