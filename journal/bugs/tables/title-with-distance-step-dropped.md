# A title's step was dropped unless it said "steps of"

Found by a model.

**Symptom.** Below `Distance unit: 25 kHz`, a distance of 4 was saved as 4 channels of 12.5 kHz.

**Cause.** Only three English wordings were known.

**Fix.** Under a band plan, any frequency of up to 25 MHz in a title is taken for a possible step, and refused unless it is the plan's unit. A title such as `Sites at 4 MHz` is refused too.

**Test.** `tests/model/test_titles_and_notes.py::test_step_in_a_title_is_refused_in_any_wording`
