# Messages about locks, and the export's `on_air`, gave no frequency

Found by a user trial (by a model).

**Symptom.** Under a band plan, "locked is 36280" and "drops the lock on channel 36252" named numbers that the operator had never typed.

**Cause.** The code that wrote them had no band plan.

**Fix.** They use `describe_channel`. The export has a last column `on_air (MHz)`, so the others keep their positions.

**Test.** `test_lock_outside_the_list_is_named_by_its_frequency` and `test_dropped_lock_and_exported_radio_are_named_by_their_frequencies` in
`tests/product/test_command_texts.py`.
