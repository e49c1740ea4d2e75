# `87,95`, meant as MHz, becomes the channels 87 and 95

**Found** in the project's own journal ([channel-numbers.md](channel-numbers.md)), and reproduced in process.

**Trigger.** There is no band plan, no unit and no `--comma`.

**Cause.** It has the form of the list `36,40`.

**Open.** Refusing it would refuse lists that docs/formats.md allows.

**Test.** `tests/model/test_unitless_comma.py::test_decimal_comma_is_not_read_as_a_list_without_a_band_plan`, an expected failure.
