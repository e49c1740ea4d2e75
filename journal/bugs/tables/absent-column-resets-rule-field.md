# An absent column reset the field of a saved rule

Found by a model.

**Symptom.** A table without `direction` made a duplex offset two-sided, and one without `transmitters` weakened an intermodulation rule.

**Cause.** Only cells were built on their saved entry.

**Fix.** Rules and constraints keep each saved field that has no column, if their type has that field. A sign states a direction, and an unsigned distance states none.

**Test.** `tests/model/test_misread_tables.py::test_absent_column_keeps_the_field_of_a_rule_or_constraint`
