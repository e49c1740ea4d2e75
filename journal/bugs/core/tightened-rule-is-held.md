# A save that only tightened a rule was held beside a refuted rule

Found by the `rules` tester (a model), on real processes.

**Symptom.** The added cell stayed on the channel of another cell of the rule.

**Cause.** Every edit of a rule counted as its removal.

**Fix.** [A variant allows no violation that every saved revision forbids](../../decisions/rules-beside-held-saves.md).

**Test.** `test_tightened_rule_comes_into_force_beside_a_refuted_rule` in `tests/core/test_held_rules.py`.
