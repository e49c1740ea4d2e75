# `chanmesh revert` undid a revision that had come into force

Found by a model.

**Symptom.** A pending revision committed between the command's read and its write. The command then saved the earlier document, and unbound a neighbour's constraint without asking.

**Cause.** It sent a `PATCH`, which checks only the saved revision. The fix of `POST /revert` did not cover it.

**Fix.** It sends `POST /revert?revision=N`, and exits with 1 if another revision is in force.

**Test.** `tests/product/test_write_races.py::test_revert_command_saves_no_document_that_left_force_before_its_write`
