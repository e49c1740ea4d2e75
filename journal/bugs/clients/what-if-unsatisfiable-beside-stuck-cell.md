# Beside a shared cell on a withdrawn channel, every what-if was unsatisfiable

Found by the `record` tester (a model), on real processes.

**Symptom.** An unrelated edit was `unsatisfiable`, and its save came into force.

**Cause.** The what-if left out held entries, but not held moves into the band plan.

**Fix.** The what-if takes its document from `held/preview.py`, which calls the save's own `HoldChooser` and `restrict_document`
([decision](../../decisions/previews.md)).

**Test.** `test_what_if_keeps_a_stuck_shared_cell_on_its_withdrawn_channel` in `tests/product/test_preview_agreement.py`.
