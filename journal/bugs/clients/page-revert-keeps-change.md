# "Revert to revision 1" saved revision 2 again

**Found by** a model. Revision 2 committed while the page's dialog was open, and the page reported a revert that withdrew nothing.

**Cause.** The request named only the saved revision, which a commit does not change.

**Fix.** `POST /revert?revision=N` gets 412 unless revision N is in force, and the page sends the number that it shows. The command was not affected: it saves the document that it has read.

**Test.** `tests/product/test_revert.py`.
