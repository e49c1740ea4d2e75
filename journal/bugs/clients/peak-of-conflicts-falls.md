# An attempt's peak of conflicts fell

Found by the `pages` tester (a model).

**Symptom.** It read 8, and then 7.

**Cause.** The page took the maximum of samples, which miss counts and are thinned.

**Fix.** The leader keeps the maximum of all that it has sampled or reported.

**Test.** `test_peak_never_falls_when_samples_are_thinned_or_missed` in `tests/coordinator/test_trends.py`.
