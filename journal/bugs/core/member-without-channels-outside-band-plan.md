# A readmitted member without channels was `outside_band_plan`

Found by a model.

**Symptom.** The condition named a member whose former channel was withdrawn (O20).

**Cause.** The agent checked the channels that it keeps as preferences after a removal.

**Fix.** It checks only a state in force.

**Test.** `tests/product/test_readmission.py::test_member_without_channels_is_not_outside_the_band_plan`
