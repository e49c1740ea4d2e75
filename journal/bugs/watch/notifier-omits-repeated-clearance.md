# A notifier omitted a clearance that equalled the cell's last notice

Found by the `hooks` tester (a model), in the first version of the new `watch`.

**Symptom.** Nobody was told of the second retuning.

**Cause.** Notices were compared by their channels alone.

**Fix.** They are also compared by the time at which the cell left its target.

**Test.** `tests/product/test_watch_instructions.py::test_notifier_announces_a_later_retuning_that_equals_its_last_notice`.
