# Eight separated cells under `intermodulation` got no verdict

- **Found by** a model, from a lead of a model.
- **Symptom.** With 30 channels, 8 cells with three transmitters (unsatisfiable) and 12 with two (satisfiable) were `pending` after 600 s.
- **Cause.** That of [max_distinct](max-distinct-no-verdict.md): no clause said that n separated cells use n channels.
- **Fix.** The same certificate adds that bound to the rule's clauses over the used channels, in both local solvers. The checker has its own encoding of
  them, by sums. It assumes the bound only for the step's conclusion, and never for the exclusions that justify it.
- **Cost.** A second encoding of the rule, once a slice has ended without a result.
- **Not covered.** Cliques with over 128 channels, or whose rule is too large to encode in one step. The search over sets is still exponential.
- **Tests.** `test_too_many_separated_cells_under_intermodulation_are_refuted` and `test_largest_set_without_intermodulation_is_solved` in `tests/search/test_usage_bounds.py`.
- **Open.** 8 cells with a separation of 16 are refuted in 1.2 s on 128 channels, and had no verdict after 120 s on 129. Expected failure:
  `tests/search/test_usage_bound_limits.py::test_intermodulation_over_many_channels_is_refuted[129]`
