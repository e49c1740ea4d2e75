# A revert ended accepted terms

Found by a model.

**Symptom.** After a refuted revision without an edited constraint was reverted, the accepted terms no longer bound.

**Cause.** A revision's superseded terms came from the previous saved revision alone.

**Fix.** A constraint that returns before its removal is in force keeps the list of the revision in force, if it has the same terms or a revision was refuted meanwhile. Otherwise it is a new constraint. The simulator's checker has the same rule.

**Test.** `tests/core/test_retained_terms.py::test_refuted_removal_ends_no_accepted_terms`
