# An event put a radio on a file's `current`, which was never cleared

Found by the simulator, seed 950566 with `--faults --radios --withdrawals`.

**Symptom.** A save gave a cell on channel 3 the `current` 2, which was untrue. After the next run or epoch, an event without a run had 2 in `transmit`, and the hook retuned the radio.

**Cause.** The only record that the channel was merely stated was `is_unplanned`. That flag describes the target, so each run and each new target cleared it.

**Fix.** The row has `is_stated`, which only a confirmation ends.

**Test.** `tests/clearance/test_kept_channels.py`, the two tests of a channel that a file states.
