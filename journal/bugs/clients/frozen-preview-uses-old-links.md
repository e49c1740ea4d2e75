# A frozen agent previewed a replacement from outdated channels

Found by a model that tried the release as a new user.

**Symptom.** After an old backup was restored, the preview named a conflict of a cell that fitted, and not the lock that then refuted the save.

**Cause.** A frozen agent has no channels in force, so the local answer took each cell to be on its `current`. The doubt about its state replaced only an answer of
`fits`, and not the conflicts that it had derived from that state.

**Fix.** A state that is in doubt decides nothing: the answer is `undecided` with that cause, unless the document contradicts itself. A frozen agent cannot search with
its neighbours, so it does not name the lock.

**Test.** `test_frozen_agent_names_no_conflict_from_its_old_channels` in `tests/product/test_preview_agreement.py`.
