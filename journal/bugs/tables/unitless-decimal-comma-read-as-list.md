# `87,95`, meant as MHz, becomes the channels 87 and 95

**Found** in the project's own journal ([channel-numbers.md](../../decisions/channel-numbers.md)), and reproduced in process.

**Trigger.** There is no band plan, no unit and no `--comma`.

**Cause.** It has the form of the list `36,40`.

**Fix.** A short pair is refused, with both readings, if it is a frequency of the band plan in MHz. Without a plan, it is refused on the 50 kHz raster from 50 MHz.

**Cost.** A list such as `60,65` needs a space, brackets or `--comma list`.

**Open.** Without a plan, `27,55` is still a list. It has exactly the form of the documented `36,40`, and refusing every pair would also refuse `1,2`.

**Test.** `tests/model/test_unitless_comma.py`. `test_decimal_comma_off_the_vhf_raster_is_refused_without_a_band_plan` is an expected failure.
