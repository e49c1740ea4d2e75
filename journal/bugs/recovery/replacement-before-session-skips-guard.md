# A replacement before the first session skipped the guard

**Found by** a model. After a lost disk, `apply` without a coordinator removed a shared cell with no confirmation.

**Cause.** The guard ran only at the save, when the loss was unknown.

**Fix.** An unforced replacement is checked again against each copy, before that link changes. If it lacks a shared cell, a constraint, or standing consent that a constraint
needs, the revisions count as lost again, and `status` names the entry. That also covers an offline neighbour. Refusing the save was rejected: an empty store looks like a newcomer's.

**Cost.** The agent answers 503 until the operator applies a document again.

**Test.** `tests/core/test_lost_entries.py::test_replacement_that_could_not_be_checked_waits_for_confirmation`.
