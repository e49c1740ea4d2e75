# `kilo Hz` in a header was read as Hz

Found by a model.

**Symptom.** A separation of 100 kHz became one channel.

**Cause.** A separated prefix was known only before the word "hertz".

**Fix.** Before "Hz", it is refused.

**Test.** `tests/model/test_misread_tables.py::test_unit_with_an_unknown_prefix_is_refused`
