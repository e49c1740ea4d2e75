# `all except birch` shared a cell with birch

Found by a model.

**Symptom.** The named operator got standing consent.

**Cause.** Words such as `all` were refused only as the whole value.

**Fix.** A list that contains such a word, a negation or a conjunction is refused, unless it is in brackets.

**Test.** `tests/model/test_misread_tables.py::test_sentence_in_shared_with_is_refused`
