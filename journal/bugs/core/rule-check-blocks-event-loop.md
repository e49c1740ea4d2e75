# The check of a variant's rules blocked the event loop for seconds

Found by a developer (a model), with synthetic documents at the limits.

**Symptom.** One call took up to 5.3 s, and a step can make several.

**Cause.** Each variant had its own budget, which left out the index of the rules, the scopes and the scans of tables.

**Fix.** One budget covers all of that for all variants, and a document above a size limit is not indexed. [The decision](../../decisions/rules-beside-held-saves.md) has the costs.

**Test.** `test_rules_beyond_the_size_limit_count_as_lost_without_a_check` in `tests/core/test_held_displacements.py`.
