# A cold solve leaves out the healthy neighbours of an overloaded member

**Found** in the project's own journal ([search-regions.md](search-regions.md)), and reproduced in process.

**Trigger.** A member is far behind with its frames, for 60 s in the test. It stays in the solve, and the epoch names both its neighbours as unanswered.

**Cause.** The leader honours the reported backlog. Presumably the neighbours' peer timeouts do not, so they abort.

**Open.** No fix was tried.

**Test.** `tests/core/test_outage_limits.py::test_backlog_of_one_member_detaches_no_neighbour_from_a_cold_solve`, an expected failure.
