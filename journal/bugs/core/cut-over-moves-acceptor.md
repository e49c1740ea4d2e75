# A cut-over moves the acceptor, although the declarer can move

Found by the `trial` tester (a model).

**Symptom.** The acceptor had an unrelated conflict between two locked cells. Its other cell moved, although the declarer had 39 free channels (P9).

**Cause.** The refuted acceptor left the shared search, and started a variant at once. The declarer's completion was still waiting for its random delay, so the
declarer's cell was still observed, and therefore locked.

**Fix.** `CutOverOrder` delays every attempt of an acceptor that would lack the declarer's cut-over, until that has committed or a timeout has passed.

**Test.** `tests/core/test_cut_over_retunings.py`.
