# The check of a link ignored the asking agent's own open vote

Found by the `gate` tester (a model).

**Symptom.** A constraint committed unknown to both ends, and the hook started into it.

**Cause.** Only the answering end looked at its votes.

**Fix.** Both ends do.

**Test.** `tests/clearance/test_current_facts.py::test_own_unanswered_vote_lets_no_cell_start`.
