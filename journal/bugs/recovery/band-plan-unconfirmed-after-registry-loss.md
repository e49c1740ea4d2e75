# A band plan withdrew channels without asking, on an empty registry

Found by a model.

**Symptom.** Before any member had reconnected, it needed no `--yes` (O16).

**Cause.** The count of members left out those that only the replica knew.

**Fix.** It includes them.

**Test.** `tests/product/test_withdrawal.py::test_withdrawal_is_confirmed_before_any_member_has_returned_to_an_empty_registry`
