# A replacement undid a withdrawal without asking

**Found by** reading the guards of a frozen agent, and then a test on real processes.

**Symptom.** A store was rolled back without `restore`, and acknowledged a withdrawal before it reached a coordinator. It then became frozen. The operator's usual file gave the consent again, with exit code 0 and no prompt.

**Cause.** A replacement was compared only with the draft. That was the registry's record, which still had the consent, and counted as exact.

**Fix.** The guards also consult the old store's log of withdrawals.

**Cost.** A consent that was withdrawn before a backup and given again after it causes one needless prompt.

**Test.** `tests/product/test_rolled_back_store.py`.
