# `add cell --share-with none` shared with an operator named `none`

Found by a model.

**Symptom.** The cell had standing consent for `none`, although that word clears the command's other fields.

**Cause.** The option took every word as a name.

**Fix.** `none` clears the list, and is refused beside a name. `share CELL none` still names such an operator.

**Test.** `tests/product/test_outdated_input.py`
