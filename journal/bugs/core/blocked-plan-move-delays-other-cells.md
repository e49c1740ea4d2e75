# One offline neighbour kept all shared cells on a withdrawn channel

Found by the `record` tester (a model), on real processes.

**Symptom.** A cell with a free channel was switched off at the deadline.

**Cause.** All moves were one revision, which was divided only if it was refuted.

**Fix.** It is divided if it is blocked too.

**Test.** `test_blocked_move_off_a_withdrawn_channel_delays_no_other_cell` in `tests/core/test_remainder_attempts.py`.
