# `yield_count` passed its bound on the wire

Found by a model, in the [design review](../../reviews/design-review.md).

**Symptom.** In process, the attempt id was undecodable after 33 yields (K34).

**Cause.** The count grew without a limit.

**Fix.** It stops at the bound.

**Test.** `tests/core/test_bounded_growth.py::test_yield_count_stays_decodable`
