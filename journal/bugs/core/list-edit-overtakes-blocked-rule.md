# A list edit came into force without the blocked rule that was saved before it

Found by the `rules` tester (a model), on real processes.

**Symptom.** Two own cells were cleared on one channel, although every saved revision separated them. It also happened beside a refuted rule.

**Cause.** A held rule held only edits of other rules, and no edit of its cells.

**Fix.** [A variant allows no violation that every saved revision forbids](../../decisions/rules-beside-held-saves.md).

**Test.** `test_list_edit_does_not_overtake_*` in `tests/core/test_held_rules.py`. `tests/core/test_held_rule_properties.py` draws random saves.
