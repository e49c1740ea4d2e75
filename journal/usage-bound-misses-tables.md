# A usage bound misses tables between cells with different lists (open)

Found by the `search4` tester (a model).

**Symptom.** Seven cells that `forbidden` tables keep apart were still `pending` after 60 s under a `max_distinct` of 6, as on 0.5.0 (B6, P6). With equivalent separations they were refuted in 0.1 s.

**Cause,** by the tester's reading. `Edge.distance` is 0 once a channel has no row against itself, even if the other cell's list lacks that channel. So the usage bound finds no clique.

**Fix.** None was tried, for lack of time. `_compute_distance` could test only the common channels.

**Test** (an expected failure, with 60 solver slices as a proxy for the time). `tests/search/test_usage_bound_limits.py::test_max_distinct_below_a_clique_with_different_lists_is_refuted[True]`
