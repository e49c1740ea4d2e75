# A title's step of `1,250 MHz` was dropped

Found by a model.

**Symptom.** A distance of 2 was saved as 2 channels of 250 kHz. `间隔以Hz表示` passed too.

**Cause.** 9f8ffccf read every such comma as grouping thousands.

**Fix.** It does so only if the result is within a quarter of a band of the plan. Hz after `以` is a unit.

**Test.** `tests/model/test_titles_and_notes.py::test_step_in_a_title_is_refused_in_any_wording`
