# Beside a blocked save, a rule that every saved revision had was dropped

Found by the `saves` tester (a model), on real processes, in the unreleased holding of blocked saves.

**Symptom.** The removal of a redundant rule came into force without its blocked replacement, and two own cells got one channel.

**Cause.** Variants protected the terms of links, and no own rules. Only refuted saves, of which the operator is told, had been holdable before.

**Fix.** Without a refutation, the later edit or removal of a rule is held with each pending save that has a rule on two of its cells. Beside a refuted save, the documented limit remains.

**Test.** `test_rule_that_a_blocked_save_replaces_stays_in_force` in `tests/core/test_remainder_attempts.py`.
