# A row that swapped a rule's cells kept its tuples or direction

Found by a model.

**Symptom.** The rule's meaning was reversed without a message.

**Cause.** A field without a column was kept, although it refers to the order of the cells.

**Fix.** The row is refused, since it may mean either rule.

**Test.** `tests/product/test_outdated_input.py`
