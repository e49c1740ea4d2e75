# `revert` saved a refuted deferred constraint again

**Found by** a model. A deferred constraint was refuted, and one more edit was saved. `?in_force=true` then had the constraint, and every `revert` was `unsatisfiable`.

**Cause.** The document in force omitted its deferred entries only while the refuted revision had its own number. It then omitted all of them, also those for members that were merely offline.

**Fix.** It omits the entries for exactly the deferred members that a proof against it names, and for suspended links.

**Test.** `test_document_in_force_lacks_only_the_refuted_deferred_constraint` in `tests/core/test_completion.py`.
