# A swap stayed refuted because of a third operator's revision

**Found by** a model. `b` and `c` both asked for the channel of `a`, and `a` saved the other half of a swap with `b`. All three stayed `unsatisfiable`.

**Cause.** The leader tried a cycle of waiting changes only as a whole. The proof against {a, b, c} had the owners `b` and `c`, and refuted both. The proof against `a` then stood too.
In the same way, a third change that needed an offline member blocked the swap.

**Fix.** `core/leader/combinations.py` searches the proofs for a set of saved revisions that none holds against. A member of such a set is not refuted, and a contradictory
or blocked cycle is split into such sets. The refuted owners are a subset of the earlier ones, so `models/refutation.pml` still covers them.

**Cost.** A cycle without any solution needs one joint attempt for each such set before it is refuted. A search examines at most 256 sets, and beyond that the earlier rule decides.

**Test.** `tests/core/test_swaps.py`.
