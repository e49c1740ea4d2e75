# `revert` was refused by the band plan

**Found by** a model. The document in force listed a withdrawn channel that the refuted revision did not, and `revert` got 400.

**Cause.** The check excused only the channels of the saved document.

**Fix.** It also excuses those that the same entry has in the document in force, for every write and what-if.

**Test.** `tests/product/test_revert.py`.
