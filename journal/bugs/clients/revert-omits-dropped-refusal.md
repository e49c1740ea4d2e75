# A write dropped the refusal of an edit without naming it

Found by a model.

**Symptom.** The reply had no `changes`, if earlier terms of that constraint were accepted (V11).

**Cause.** Any acceptance under the name counted as a replacement of the refusal.

**Fix.** Only an acceptance of the refused terms does.

**Test.** `tests/product/test_protections.py::test_write_names_the_dropped_refusal_of_an_edit`
