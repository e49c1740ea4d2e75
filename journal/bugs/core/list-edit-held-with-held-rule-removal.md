# A list edit is held for the removal of a rule that is held itself

Found by the `guard2` tester (a model). Open.

**Symptom.** A list edit is blocked on an offline neighbour, and the later removal of a rule on its cell is rightly held. A list edit of the rule's other cell is harmless while the rule binds, but stays held too. A what-if for an unrelated cell shows that edit in force, and the same patch, saved, leaves it held. In 0.7.0 the edit waits too, but the what-if answers `undecided`.

**Cause.** From reading the code: `_protect_rules` holds the newest cause first, and then the removal too, which makes the first hold needless. The what-if releases the needless hold, and a save beside a blocked one does not.

**Fix.** None yet.

**Test.** `tests/core/test_needless_holds.py -k beside_the_held_removal_of`. Both cases with the removal are expected to fail.
