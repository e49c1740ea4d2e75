# The hardest large workloads miss the ten minutes (open)

- **Found by** the benchmark matrix; `journal/reviews/measurements-before-0.7.0.md` lists the misses.
- **Symptom.** Dense cities, full towns from nothing or from a conflicting on-air plan, some additions to those, and withdrawals from all operators are undecided after 600 s.
- **Cause.** The search needs more CPU time than there is. One city of 409 operators (`city-buildings`, seed 41) was solved after 129 simulated seconds,
  which took 457 CPU seconds on a loaded machine. The matrix has ten cities in one network.
- **No fix was attempted.** It would be a faster search.
- **Test.** `tests/search/test_hard_workloads.py::test_dense_city_is_solved_from_nothing`, an expected failure. Its bound of 4 simulated seconds for that city
  is a proxy, and much stricter than the promise. Only the matrix shows the real miss.
