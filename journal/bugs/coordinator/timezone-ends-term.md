# An invalid time zone ended the term

Found by a model.

**Symptom.** `Europe/__init__/Oslo` got 503, and the leader stepped down.

**Cause.** `zoneinfo` imports the name's components from `tzdata`, which raises more exception types than were caught.

**Fix.** Every failure to load the zone is an input error.

**Test.** `tests/coordinator/test_background_tasks.py::test_invalid_timezone_is_an_input_error`
