# The distance `1.600` kHz became one channel

Found by a model.

**Symptom.** In a table with decimal commas, 1.6 MHz was read as 1.6 kHz and rounded up to 12.5 kHz.

**Cause.** A period was always a decimal mark. The band plan catches that for a channel, but a minimum distance is rounded.

**Fix.** Such a distance is refused with both readings under `--comma decimal`, beside a decimal comma in any of the tables, or if it is in Hz or kHz and below the plan's unit. Refusing it always would refuse the common `12.500` kHz and `1.600` MHz.

**Test.** `tests/model/test_misread_tables.py::test_period_that_may_group_thousands_is_refused`
