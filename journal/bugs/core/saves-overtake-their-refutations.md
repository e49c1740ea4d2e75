# Beside a held save, saves within one round trip never got a variant

Found by the `core` tester (a model), on real processes.

**Symptom.** At ten saves a second and a round trip of 250 ms, nothing came into force for 40 s.

**Cause.** A variant was derived only once the leader had refuted the latest saved revision.

**Fix.** The agent derives it from its own proofs, in the step of the save. The leader commits it only after it has refuted that revision or a later one.

**Test.** `test_saves_that_overtake_their_refutations_come_into_force_and_stay_refuted` in `tests/core/test_remainder_attempts.py`.
