# `apply` exited with 0 while its removal of a shared cell was refuted

Found by a model.

**Symptom.** The neighbour's constraint kept binding, but neither the first `apply` nor a repeat said so.

**Cause.** The command waited for the verdict only if its own difference removed a cell, behind a revision that was not in force.

**Fix.** The agent lists consent on a removed cell in every state, and waits up to 3 s for the verdict before it replies.

**Test.** `tests/product/test_protections.py::test_refuted_replacement_that_removes_a_shared_cell_says_so_each_time`
