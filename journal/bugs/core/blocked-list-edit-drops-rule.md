# A rule that a blocked list edit made redundant protected nothing

Found by the `rules` tester (a model), on real processes.

**Symptom.** After the rule's removal, a list edit put two own cells on one channel. A blocked chain of two rules had the same effect.

**Cause.** Only one held rule on two of its cells counted as the replacement of a rule. Once removed, the rule was forgotten.

**Fix.** [A variant allows no violation that every saved revision forbids](../../decisions/rules-beside-held-saves.md).

**Test.** `test_rule_stays_in_force_beside_a_blocked_list_edit` and the two `*_still_protects*` in `tests/core/test_held_rules.py`.
