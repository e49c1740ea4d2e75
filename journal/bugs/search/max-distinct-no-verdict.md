# A `max_distinct` below the size of a separation got no verdict

- **Found by** a model.
- **Symptom.** 7 mutually separated cells with 30 channels under `count: 6` were `pending` after 620 s.
- **Cause.** The solver and the audit's checker bounded the used channels only from above, so each had to refute a pigeonhole formula for each of 593,775 sets of channels.
- **Fix.** After a slice without a result, the solver looks for a clique among the rule's cells (`search/local_solver/usage_bounds.py`). One that exceeds
  `count` is a refutation. Its certificate names the rule and the cells, and the checker proves each pair different. Nothing is sent.
- **Cost.** One bounded clique search for each unfinished slice. A stored `Certificate` has a trailing field `rule`, with a default.
- **Not covered.** The clique is greedy and has at most 129 cells. Cells that need more channels than their largest clique are left to resolution.
- **Test.** `tests/search/test_usage_bounds.py::test_max_distinct_below_the_size_of_a_separation_is_refuted`. Two tests there compare the solver's bounds, and the
  audit of arbitrary certificates, with the central solver.
- **Open.** 15 cells that need 9 channels, with a largest clique of 6, had no verdict under `count: 8` after 120 s. Expected failure:
  `tests/search/test_usage_bound_limits.py::test_max_distinct_between_the_clique_size_and_the_chromatic_number_is_refuted`
