# Text tuples were converted on the event loop

Found by a model.

**Symptom.** 2,000,000 rows as text got 400 after 18 to 39 s, and the coordinator dropped the process meanwhile.

**Cause.** The rows were converted before they were counted, and every patch was applied on the event loop.

**Fix.** The rows are counted first, and their memory is checked. A patch of over 2 KiB is applied in a thread. If another write is saved meanwhile, it is applied again to
the new document, without a second conversion.

**Test.** `tests/product/test_large_patches.py`
