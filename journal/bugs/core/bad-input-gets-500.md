# Four kinds of bad input got 500

Found by a model.

**Symptom.** A blank offset and a 6,000-digit integer at an agent, and a lone surrogate and bad gzip at a coordinator.

**Cause.** An index into an empty string, a failure to format the value, and two exceptions that were not translated.

**Fix.** Each is an `InputError`.

**Test.** `tests/product/test_malformed_bodies.py`
