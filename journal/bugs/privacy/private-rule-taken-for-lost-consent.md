# The checker took a lost private rule for lost consent

**Found by** the simulator: loss seed 9120000633 at 8f42f34 (P12).

**Cause.** After `restore` and a lost registry, `_find_lost_constraint` checked the result against every relation of the lost revision.
That revision had added a rule between two of the operator's own cells, which is no consent, and of which no neighbour holds a copy.

**Fix.** This check leaves out rules. It covers every constraint between the two operators, as before. The product is unchanged, and the seed passes at 8f42f34 with this checker.

**Test.** `tests/core/test_lost_consent_checker.py`, which also shows that consent lost beside such a rule is reported.
