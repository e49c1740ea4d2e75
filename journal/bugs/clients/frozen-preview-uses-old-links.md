# A frozen agent previewed a replacement against its old links

Found by a model that tried the release as a new user.

**Symptom.** After an old backup was restored, the preview named a conflict of a cell that fitted, and not the lock that then refuted the save.

**Cause.** The doubt about the links replaced only an answer of `fits`. A conflict with the old links was reported as one with the present channels.

**Fix.** Links that are in doubt decide nothing: the answer is `undecided` with that cause, unless the document contradicts itself. A frozen agent cannot ask its
neighbours, so it cannot name the lock.

**Test.** `test_frozen_agent_names_no_conflict_from_its_old_links` in `tests/product/test_preview_agreement.py`.
