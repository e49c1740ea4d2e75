# A log entry depended on the hash seed

Found by the test suite before 0.6.0 was released: two runs of one fault seed gave different traces.

**Cause.** The leader filled `confirmed_epochs` in the order of a set of names.

**Fix.** It sorts the names.

**Test.** `tests/simulator/test_seeds.py::test_trace_is_independent_of_the_hash_seed`
