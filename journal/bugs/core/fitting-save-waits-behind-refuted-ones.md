# A save that fitted waited for one attempt for each refuted save before it

Found by earlier testers (models); it was a known issue of 0.7.0.

**Symptom.** At 15% loss that took over 600 s.

**Cause.** Each attempt finds one proof, and each variant had all remaining saves.

**Fix.** After a refutation, the saves that conflict with no neighbour's channel go first.

**Test.** `test_delay_of_a_save_does_not_grow_with_the_refuted_saves_before_it` in `tests/core/test_blocking_limits.py`.
