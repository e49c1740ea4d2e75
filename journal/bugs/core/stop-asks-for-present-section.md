# A stopped file was asked for a section that it had

Found by a model, in a log of a model.

**Symptom.** After a lost disk, `status` said that "only a file with the section `accepted`" overrides a neighbour's outdated copy, although the file had one.

**Cause.** One message served two reasons for the stop: acceptances that would return from the copy, and an unforced file that the copy cannot check.

**Fix.** The second reason has its own remedy: a second apply. The stop itself is unchanged.

**Test.** `tests/core/test_outdated_copy_remedy.py`
