# Beside a refuted deferred link, every what-if was unsatisfiable

Found by the `record` tester (a model), on real processes.

**Symptom.** An unrelated edit was `unsatisfiable`, and its save came into force.

**Cause.** A variant keeps the deferrals in force, and the what-if did not.

**Fix.** The what-if takes its document from `held/preview.py`, which calls the save's own `HoldChooser` and `restrict_document`
([decision](../../decisions/previews.md)).

**Test.** `test_what_if_leaves_out_a_refuted_deferred_link` in `tests/product/test_preview_agreement.py`.
