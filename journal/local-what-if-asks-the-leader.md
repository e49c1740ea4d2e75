# A local what-if tells the leader that it names an unlinked operator

Found by the `backups` reviewer (a model), in a caveat of the docs.

**Symptom.** Against A16, a what-if with `local=true` sends one bit that depends on its document. It sends no name.

**Cause.** An operator without a link may share a cell already, and only the leader knows that. Without asking, `fits` could be wrong.

**Fix.** None: it is open, and the right answer has priority. Not tried: setting the bit in the read that every what-if makes, which would show the leader each local what-if.

**Test.** `tests/coordinator/test_local_what_if.py`
