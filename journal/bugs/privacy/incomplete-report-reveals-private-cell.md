# After a restore, a claim report showed an unconfirmed private cell

Found by the `privacy` tester (a model), on real processes.

**Symptom.** A neighbour's cell waited until the private cell was confirmed.

**Cause.** `is_complete` covered all rows.

**Fix.** It covers the claims of the report. A forgotten removed cell is therefore taken to be off once the shared cells are confirmed, and not only after the private
ones.

**Test.** The paired runs of `tests/clearance/test_private_cells.py`, which fail when this leak is seeded.
