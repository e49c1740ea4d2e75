# Accepting two constraints at once retuned the acceptor

Found by a model.

**Symptom.** The declarer had three cells under `max_distinct` 1, and a channel that satisfied both constraints. The acceptor was retuned.

**Cause.** The declarer's solver repaired one constraint and ignored the other. That one's cell had then left its initial channel, so the declarer did not try again.

**Fix.** If a repair moves the cell of another declared constraint and leaves that violated, the declarer tries all of them at once. It keeps the first repair if that fails or needs a further step of the solver. Cost: one more solver call in that case.

**Test.** `tests/product/test_acceptance_retuning.py::test_declarer_moves_for_two_constraints_that_are_accepted_at_once`
