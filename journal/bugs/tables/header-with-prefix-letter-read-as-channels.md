# A distance under `Spacing (K)` was a number of channels

Found by the `interfaces` tester (a model).

**Symptom.** 25 kHz was saved as 2.5 kHz.

**Cause.** A prefix alone was known only in Chinese, and a factor only beside a unit.

**Fix.** Both refuse the header.

**Test.** `test_header_with_a_prefix_or_factor_alone_is_refused` in `tests/model/test_shared_grammars.py`.
