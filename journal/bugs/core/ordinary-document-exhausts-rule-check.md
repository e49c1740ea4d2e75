# A document of 40 cells has a harmless removal of a rule held

Found by the `guard2` tester (a model).

**Symptom.** 40 cells with 30 channels form a chain of separations. One save widens all their lists, and is blocked for another cell. The later removal of one separation did not come into force. With 6 cells, it did.

**Cause.** From reading the code: each violation of the removed rule cost several propagations over all held cells, which exceeded `MAX_WORK`.

**Fix.** 99c0c482 deleted that search. A removal now waits only beside a connected held restriction, and a wider list is none.

**Test.** `tests/core/test_needless_holds.py -k blocked_widening_of_all_lists`, whose case with 40 cells fails before that commit.
