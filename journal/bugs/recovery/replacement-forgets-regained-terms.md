# A replacement forgot the terms of an older revision that came into force first

**Found by** a model, with `chanmesh simulate --seeds 12150001423 --losses`.

**Symptom.** "P11: revision 3 of opa5 in epoch 12732 forgets the terms of 'kf23' that bound opa7".

**Cause.** On an old disk beside a lost registry, the replacement started without earlier terms, and no neighbour had a copy. The disk's own revision then came into force, and its terms bound.
The replacement edited them without listing them, so an acceptance of them would have stopped binding.

**Fix.** When a revision from before such a replacement turns out to be in force, the later revisions adopt its terms like those of a copy.

**The opposite case** was loss seed 12132000468, found by a model. A replacement that was saved before the leader had answered the store's report
counted as an edit of the old disk's revision, and revived terms that a lost revision had removed. It now starts without earlier terms, and the same rule returns those in force.

**Tests.** `test_replacement_lists_the_terms_of_an_older_revision_that_comes_into_force_first` and `test_replacement_before_the_answer_to_its_report_continues_only_the_state_in_force`.
