# `87,95`, meant as MHz, becomes the channels 87 and 95

**Found** in the project's own journal ([channel-numbers.md](../../decisions/channel-numbers.md)), and reproduced in process.

**Trigger.** There is no band plan, no unit and no `--comma`.

**Cause.** It has the form of the list `36,40`.

**Fix.** A short pair is refused, with both readings, if it is a frequency of the band plan in MHz. Without a plan, it is refused from 26 MHz, apart from two Wi-Fi channels such as `36,40`. Earlier rules looked at the last digit, and missed `27,56` and `27,50` (K18).

**Cost.** A list such as `60,65` needs a space, brackets or `--comma list`.

**Test.** `tests/model/test_unitless_comma.py`, and `test_pair_that_may_be_megahertz_is_refused_without_a_band_plan`.
