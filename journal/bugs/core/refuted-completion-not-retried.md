# A deferred constraint stayed unbound until the night, although it fitted

**Found** by the simulator (loss seed 9100004208 at 0876090): an unchanged nightly run retuned a cell.

**Cause.** The completion of the revision in force had failed, with a proof that the leader does not keep. The agent searched again only after a change
of its own revisions or links. The neighbour ended the contradiction during the audit. A later change of a private entry would have gone unnoticed too.

**Fix.** The completion is tried again once any epoch has followed the start of the failed attempt.

**Cost.** In a busy cooperative that search repeats like a blocked change, every 60 s or twice its duration, and may show the neighbour further values.

**Test.** `tests/core/test_completion.py::test_refuted_completion_is_retried_after_the_neighbour_extends_its_list`.
