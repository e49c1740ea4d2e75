# After the upgrade, a rule that was removed beside a blocked save protected nothing

Found by the `guard2` tester (a model), on real processes.

**Symptom.** 0.7.0 saved a blocked list edit and the removal of a rule. After the upgrade, a list edit cleared a cell onto the channel of the blocked one.

**Cause.** 0.7.0 stored no replaced rules, so the rule was forgotten once a variant had its removal.

**Fix.** Before a variant is chosen, each rule in force that the saved revision replaces is added to the history, unless a row names it.

**Test.** `test_rule_still_protects_if_an_earlier_release_saved_its_removal` in `tests/core/test_held_rules.py`.
