# One cancellation whose reply was lost took back two withdrawals

Found by the `interfaces` tester (a model).

**Symptom.** Beside a pending deadline and an announcement, one `band-plan --cancel` through a connection that closed before the reply removed both, and exited with 0.

**Cause.** The HTTP library repeats a `DELETE`, and this one was not idempotent: it took back whatever came first.

**Fix.** The command, the client and the page name the part that they have seen. The repeat is refused, and says that an earlier try may have taken effect.

**Test.** `test_cancellation_that_is_sent_twice_takes_back_one_withdrawal`.
