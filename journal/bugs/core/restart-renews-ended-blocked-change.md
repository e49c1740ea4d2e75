# A restart renewed a neighbour's blocked change that had ended

A lead of two models, reproduced in process.

**Symptom.** For five minutes after each restart, a preview named a neighbour under `released_neighbours` whose change had long been withdrawn.

**Cause.** Expired rows were deleted only when another change's attempt closed, and a start renews every row.

**Fix.** Every step that may start an attempt deletes them. An agent that has been idle since the change ended still renews the row once.

**Test.** `tests/core/test_unblocked_neighbours.py::test_restart_does_not_renew_a_blocked_change_that_has_ended`
