# A refuted or pending revision hid unbound constraints

Found by a model.

**Symptom.** A constraint in force became unbound, and neither `watch` nor `get` said so.

**Cause.** `unsatisfiable` and `pending` results had no `unbound` or `excluded`.

**Fix.** They have those of the revision in force.

**Cost.** None.

**Test.** `test_unbound_constraint_is_delivered_whatever_the_saved_revision` in `tests/product/test_watch.py`.
