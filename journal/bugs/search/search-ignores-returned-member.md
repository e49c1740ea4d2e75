# A hard search kept a member fixed after its return

**Found** by a developer (a model), by reading, and reproduced in process with a search that never ends.

**Symptom.** A change that was hard only because of an offline member's channels kept searching when all agents were connected again. This breaks P6 in practice.

**Cause.** A search fixes its offline peers for its whole run. Only a frame from such a peer ended it, and nobody had told that peer of the attempt.

**Fix.** An agent yields the attempt 120 s after the return of a peer whose channels one of its nogoods assumes. That time doubles with each yield.

**Rejected on reading.** A restart at every return would starve the long searches of a hub, some of whose neighbours are always returning.

**Cost.** A search that would have ended more than 120 s after such a return starts again.

**Test.** `tests/core/test_offline_cliques.py::test_endless_search_is_restarted_after_a_member_returns_whose_channels_it_assumes`
