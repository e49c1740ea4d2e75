# A cold solve left out the healthy neighbours of an overloaded member

**Found** in the project's own journal ([search-regions.md](../../decisions/search-regions.md)), and reproduced in process.

**Trigger.** A member is far behind with its frames, for 60 s in the test. It stays in the solve, and the epoch names both its neighbours as unanswered.

**Cause.** The first guess blamed the neighbours' timeouts. A trace showed that the overloaded member itself reported them as silent, because their acknowledgements were in its backlog.
Its timeout allows only for the age of its inbox, and not for the time that a frame waits before that.

**Fix.** The leader detaches no connected member on the word of one that reports a backlog. That also covers agents of 0.5.0.

**Cost.** A neighbour that is cut off only from the overloaded member delays the solve until that backlog ends.

**Test.** `tests/core/test_outage_limits.py::test_backlog_of_one_member_detaches_no_neighbour_from_a_cold_solve`
