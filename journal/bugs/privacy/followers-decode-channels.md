# A member can infer channels of a cell that is not shared with it

**Found** in the project's own docs (docs/privacy.md), and reproduced in process.

**Trigger.** It follows nogoods in a long search on few channels, and knows the constraint graph.

**Cause.** The truth of an opaque literal correlates with the values that the follower sees.

**Open.** Backtracking needs those truths. They are nogoods over shared values, which P5 allows, and P7 promises only that the inference is measured and stated.

**Test.** `tests/core/test_inference_limits.py::test_follower_of_nogoods_decodes_no_channel_of_a_cell_that_is_not_shared_with_it`, an expected failure.
