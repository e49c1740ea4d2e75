# In the observation mode, a preview omitted the operator's own conflicts

Found by a model that tried the release as a new user.

**Symptom.** The preview said that the document fits, and the save listed `rules.spacing` as a conflict.

**Cause.** The what-if saw only the restricted document, from which the violated rules are removed. An answer from the neighbours had no conflicts at all.

**Fix.** The preview keeps the unrestricted document, and `complete_solution` lists the conflicts of every answer.

**Test.** `test_what_if_lists_the_own_conflicts_in_the_observation_mode` in `tests/product/test_preview_agreement.py`.
