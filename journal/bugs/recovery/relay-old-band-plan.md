# A dedicated relay always had `old_band_plan`

Found by a model.

**Symptom.** The alert fired permanently, and `status` did not count the relay as online.

**Cause.** Both come from a `Sync`, which a relay never sends.

**Fix.** A listed relay that has never reported a plan needs none, and counts as online while it is connected.

**Cost.** None.

**Test.** `tests/coordinator/test_relay_health.py`.
