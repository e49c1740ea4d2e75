# A layout's encoding garbled a file that was marked as UTF-8

Found by the `clients` tester (a model).

**Symptom.** `Mühlberg` became a new cell `MÃ¼hlberg`, or the file was refused with the advice to save it as UTF-8.

**Cause.** The mark was removed only after decoding.

**Fix.** A byte order mark selects the encoding.

**Test.** `test_byte_order_mark_overrides_the_encoding` in `tests/model/test_converted_names.py`.
