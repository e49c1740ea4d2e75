# The lazy solver never reached the overfull site

- **Found by** a model. A regression of the bounds on a step's work.
- **Symptom.** An overfull site of 16 cells, beside 13 solved sites of the same operator, stayed `pending`. 0.5.0 refuted it in 10 s.
- **Cause.** The lazy solver counted one cell in each slice whose number is a square, and the 260 cells of the solved sites came first.
- **Fix.** It first counts the cells with the most failures, and counts at least every 16 slices.
- **Cost.** A long query spends a constant share of its time on counting.
- **Not addressed.** The model's satisfiable 300 cells, which took the lazy solver 61 s and 0.5.0 3 s.
- **Test.** `tests/search/test_counting_reach.py::test_lazy_solver_counts_the_failing_site_before_the_satisfiable_ones`
