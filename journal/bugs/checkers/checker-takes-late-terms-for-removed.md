# The simulator takes terms that return late for removed ones

Found by loss seed 15720006825. **Open.** The checker is unchanged.

**Symptom.** It reports "revives removed terms" (P11), although every revision declares the constraint.

**Cause.** The declarer loses its disk twice while its neighbour is offline, so the earlier terms return only after the link is verified. The checker assumes a removal then.

**Test.** `tests/simulator/test_unremoved_terms.py` is expected to fail.
