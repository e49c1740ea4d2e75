# A link stays unverified after a confirmed removal

**Found** by the simulator (loss seed 15104001305), and traced by a model. **Open.** Both ends list each other, and no answer is wrong.

**Symptom.** After a lost disk, a replacement omits a constraint on b. A further edit of that link is saved before b's copy arrives, and is refuted. The link stays unverified until a later revision commits.

**Cause.** `mark_outdated_ends` marks every stored revision that lacks an entry of the copy and differs from the saved one, also if the saved one lacks that entry too.
The checker usually accepts that listing. In this seed it did not, because the marked revision was itself in force at a later loss.

**Not tried.** Marking only for entries that the saved revision keeps would also drop the listing where it has changed their terms, and the lost ones still protect a channel (P12).

**Test.** `tests/core/test_needless_outdated_mark.py`. Its case with a new constraint is an expected failure.
