# A member stayed frozen in the observation mode, whatever its replacement said

Found by the independent check of the promises.

**Symptom.** The band plan had withdrawn the channel of an observed shared cell, and its member lost its disk. Every replacement was refuted until the cut-over.

**Cause.** The replacement was observed on the regained channel, which the plan forbids. An intact member holds that move in a variant, and a replacement has none.

**Fix.** A replacement may keep a regained channel on which it is observed. It is then refuted like an intact member's revision, with its channels in force.

**Test.** `tests/core/test_observation.py::test_replacement_keeps_an_observed_channel_that_the_band_plan_has_withdrawn`
