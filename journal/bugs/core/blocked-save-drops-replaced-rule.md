# Beside a blocked save, a rule that every saved revision had was dropped

Found by the `saves` tester (a model), on real processes, in the unreleased holding of blocked saves.

**Symptom.** The removal of a redundant rule came into force without its blocked replacement, and two own cells got one channel.

**Cause.** Variants protected the terms of links, and no own rules. Only refuted saves, of which the operator is told, had been holdable before.

**Fix.** [A variant allows no violation that every saved revision forbids](../../decisions/rules-beside-held-saves.md).

**Failed first.** The first fix applied only without a refutation, and only to a removal that was newer than the replacing save. The `repairs` tester (a model) broke both conditions: with a refuted save about other cells, and with a later edit of the blocked save, which renumbers its unit. Without them, the `rules` tester (a model) still broke it.

**Test.** `test_rule_that_a_blocked_save_replaces_stays_in_force` and the two `test_replaced_rule_stays_in_force_*` in `tests/core/test_remainder_attempts.py`.
