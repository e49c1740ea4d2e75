# A seed without any epoch crashed the simulator

Found by the simulator (seed 81004033 with faults and held saves), before the release of 0.7.0.

**Symptom.** An `IndexError` in `SeedRun.run`, before any promise was checked.

**Cause.** No member had saved a document, so no epoch was decided. The run read the last epoch to see whether it should repeat an audit.

**Fix.** Without an epoch there is no audit to repeat. The probes and the checkers then run as usual.

**Test.** `test_seed_without_any_decided_epoch_passes`.
