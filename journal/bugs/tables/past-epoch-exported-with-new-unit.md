# A past epoch had the frequencies of a later band plan

Found by a model.

**Symptom.** After a plan with another origin, `export --epoch 1` gave 450.0125 MHz for a cell that had been told 409.0125 MHz. `get --epoch`, `diff` and the retunings did the same.

**Cause.** Every epoch was converted with the present plan.

**Fix.** The agent records the epoch in which it saw the unit or origin change, and earlier epochs are shown without frequencies. A change before the upgrade to 0.6.0 was not recorded, so it is not noticed.

**Test.** `tests/product/test_past_frequencies.py`
