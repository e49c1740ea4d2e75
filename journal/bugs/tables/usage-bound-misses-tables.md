# A usage bound misses tables between cells with different lists

Found by a model.

**Symptom.** Seven cells that `forbidden` tables keep apart were still `pending` after 60 s under a `max_distinct` of 6, as on 0.5.0 (B6, P6). With equivalent separations they were refuted in 0.1 s.

**Cause.** `Edge.distance` is 0 once a channel has no row against itself, even if the other cell's list lacks that channel. So the usage bound found no clique.

**Fix.** Two cells also count as different if their rules forbid each of their common channels. The audit already proved each pair from the lists and rules, and is unchanged.

**Tests.** In `tests/search/test_usage_bound_limits.py`: `test_max_distinct_below_a_clique_with_different_lists_is_refuted[True]`, which includes the audit, and `test_usage_bound_needs_a_row_for_every_common_channel`.
