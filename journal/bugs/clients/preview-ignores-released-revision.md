# A preview said that no cell moves, and the save released a change that moved one

Found by a model.

**Symptom.** A lock refuted a neighbour's revision. `unlock --dry-run` said that no cell would be retuned. After `unlock`, that revision committed and moved the cell.

**Cause.** The answer read only the committed links.

**Fix.** It also checks the proofs that the agent takes part in. If the document ends one, the answer names its neighbours, and limits its claim to the save's own epoch. The status stays, because the save does commit as shown. The later moves depend on a secret revision, so they cannot be shown.

**Test.** `tests/product/test_released_revision.py`
