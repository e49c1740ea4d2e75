# A later refuted rule kept an earlier valid save out of force

Found by the `rules` tester (a model), on real processes.

**Symptom.** A blocked save that edited a rule stayed held after its blocker had returned.

**Cause.** Any held rule on the same cells counted as the replacement, whenever it was saved.

**Fix.** [A variant allows no violation that every saved revision forbids](../../decisions/rules-beside-held-saves.md).

**Test.** `test_later_refuted_rule_holds_no_earlier_save` in `tests/core/test_held_rules.py`.
