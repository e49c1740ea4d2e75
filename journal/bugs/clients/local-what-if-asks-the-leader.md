# A local what-if tells the leader that it names an unlinked operator

Found by a model, in a caveat of the docs.

**Symptom.** Against A16, a what-if with `local=true` sends one bit that depends on its document. It sends no name.

**Cause.** An operator without a link may share a cell already, and only the leader knows that. Without asking, `fits` could be wrong.

**Fix.** Every read asks, until an answer names no member without a link. That answer holds until a gap or a new admission, because naming a member in force needs its vote. A what-if uses it, and sends only a read.
Setting the bit in every what-if was rejected, because that shows the leader each local one. Cost: one list of names in the first read after a start, and an inverse index of the neighbour lists at the leader.

**Test.** `tests/coordinator/test_local_what_if.py`
