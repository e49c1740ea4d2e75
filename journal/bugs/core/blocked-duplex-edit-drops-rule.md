# A rule was dropped beside a blocked list edit of a duplex partner

Found by the `guard` tester (a model), on real processes.

**Symptom.** A cell was cleared onto the channel of another own cell, which no saved revision allowed.

**Cause.** A revision counted as allowing two channels if one of them alone left a tied cell no channel.

**Fix.** Only a contradiction that exists without the channels is discarded. [The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_rule_protects_beside_a_blocked_list_edit_of_a_duplex_partner` in `tests/core/test_held_displacements.py`.
