# Two older exports skip the guard that stops one

- **Found by:** a model.
- **Symptom:** After a lost disk and with the declarer offline, an export without an acceptance and then one with outdated terms of it unbind the constraint without confirmation.
- **Cause:** Omissions were matched by message, and the two files gave different messages.
- **Fix:** An absent acceptance and one of other terms give the same omission and message.
- **Test:** `tests/core/test_outdated_exports.py::test_two_outdated_exports_keep_a_later_acceptance`
