# The page called an own acceptance another operator's change

Found by the `pages` tester (a model).

**Symptom.** The heading above the explanation blamed a neighbour.

**Cause.** It tested only for the status `unsatisfiable`, and an acceptor's is `incomplete`.

**Fix.** It uses the explanation's `is_own`. For the declarer, the refuted change is indeed the neighbour's.

**Test.** `test_acceptor_reads_of_its_own_acceptance` in `tests/product/test_page_texts.py`.
