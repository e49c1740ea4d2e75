# The conversion from 0.2.0 rewrote an acknowledged revision

**Found by** a model. A `decline` before the first session was undone: the saved revision gained the acceptance again.

**Cause.** The first update added implied consent to every stored document.

**Fix.** Only the revision in force is converted in place. What that adds goes into a further revision of the saved document, unless the operator has decided on it.

**Test.** `tests/core/test_converted_consent.py::test_withdrawal_before_the_first_session_lasts`.
