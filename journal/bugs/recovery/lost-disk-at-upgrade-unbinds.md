# A lost disk of 0.5.0 ended accepted terms

Found by a model.

**Symptom.** The declarer recovered on 0.6.0 with its exact document, and the accepted terms of its edited constraint no longer bound.

**Cause.** The copy of an end of 0.5.0 has no list of superseded terms, which was read as an empty list.

**Fix.** The list is derived from both ends, as at an upgrade. The other end comes with the copy or, from a neighbour on 0.5.0, with the repaired link.

**Test.** `tests/core/test_retained_terms.py::test_lost_disk_of_0_5_0_ends_no_accepted_terms`
