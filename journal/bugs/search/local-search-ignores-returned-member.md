# A hard local solve ignored the return of an offline member

Found by a model.

**Symptom.** A change was still `searching` 170 s after the return, although it is easy once that member can move.

**Cause.** Only a nogood showed that a search assumes a fixed member, and the first local solve logged none.

**Fix.** A local solve of 10 s counts as assuming every fixed neighbour. The test replaces that solve by one that never ends.

**Test.** `tests/core/test_returned_member.py`
