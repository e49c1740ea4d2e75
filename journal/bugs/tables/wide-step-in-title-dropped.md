# A title's step above 25 MHz was dropped

Found by a model.

**Symptom.** Under a plan of 5 MHz, a distance of 2 below `Distance unit: 40 MHz` was saved as 10 MHz.

**Cause.** Every frequency above 25 MHz was taken for a band's name.

**Fix.** A frequency up to the width of the plan's widest band is a possible step too.

**Test.** `tests/model/test_titles_and_notes.py::test_step_below_the_width_of_a_band_is_refused`
