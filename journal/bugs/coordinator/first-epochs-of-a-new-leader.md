# A new leader's first epochs were 404 at some members

**Found** by a model, in the docs. A member that restarted across a change of leader, beside an offline neighbour, had no result before its listing.

**Cause.** Those results would have lacked the listing, and an earlier disk might already have given them.

**Fix.** The leader knows whom it has let have updates. For any other member, `LogEntry.listed_epoch` adds the listing to its results since this leader's first epoch.

**Open.** The epochs of a leader that the member missed entirely stay 404. In one execution n was offline under that leader. In the other it reported them as `solved`,
and its disk then went back. The store and the registry are equal, and a listing would change the second's answers. A registry write for each member
in each term does not suffice: a snapshot from before that write makes the two equal again, and the 404 would become a changed answer. It was rejected on reading.

**Failed attempt.** Listing from the first unchecked epoch passed the expected failure, and changed an epoch that n had reported as `solved`
(`test_listing_changes_no_result_that_a_lost_disk_gave_under_an_earlier_leader`). It was undone, because a 404 contradicts no answer.

**Test.** `tests/core/test_lost_histories.py::test_member_that_lists_an_offline_neighbour_has_the_first_epochs_of_a_new_leader`. Its case with two leaders is an expected failure.
