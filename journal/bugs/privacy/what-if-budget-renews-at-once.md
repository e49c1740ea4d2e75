# Half of a list was available around the end of a budget's window

Found by the `privacy` tester (a model), by reading.

**Symptom.** A quarter of a list in the last minute of the seven days, and another quarter in the next minute.

**Cause.** `WhatIfBudget` had a fixed window, which started with the first charge.

**Fix.** Each charge has its time, and expires seven days later. A stored budget without times keeps the time of its start.

**Test.** `test_end_of_the_first_window_does_not_renew_the_charges_of_its_last_minute` in `tests/core/test_what_if_inference.py`.
