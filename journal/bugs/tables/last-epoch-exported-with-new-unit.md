# The last epoch before a new unit had the new frequencies

Found by a model.

**Symptom.** `export --epoch N` still changed for the epoch that was the latest when the plan was replaced.

**Cause.** That epoch is in force under both plans, and counted as the new plan's.

**Fix.** By number, it is shown without frequencies. Without `--epoch`, the channels in force have the present ones.

**Test.** `tests/product/test_past_frequencies.py`
