# A patch past the cell limit was expanded before it was refused

Found by a model.

**Symptom.** 4,000 cells with a range of frequencies each got 400 after 13 to 17 s, in which the agent answered nothing.

**Cause.** Every text was converted before the entries were counted.

**Fix.** The entries of the patched document are counted first.

**Test.** `tests/product/test_large_patches.py`
