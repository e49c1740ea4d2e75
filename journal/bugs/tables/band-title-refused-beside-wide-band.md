# A title that named a band was refused beside a wider band

Found by a model.

**Symptom.** `Rules for the 700 MHz band` exited with 2 if the plan also had 3300 to 4200 MHz.

**Cause.** 9f8ffccf took any frequency below the widest band's width for a step.

**Fix.** Above 25 MHz, a frequency within a quarter of a band is that band's name.

**Test.** `tests/model/test_titles_and_notes.py::test_frequency_near_a_band_of_the_plan_is_its_name`
