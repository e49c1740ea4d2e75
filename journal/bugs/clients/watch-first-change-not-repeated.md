# A failed first run of the command was not repeated

Found by a model.

**Symptom.** A cell that the failed run had switched on was removed, and the command was never told.

**Cause.** The state file had epoch 0, and `?after=0` replays nothing.

**Fix.** As in [watch-goes-back-after-failure.md](watch-goes-back-after-failure.md): the state file has the result
before the run starts.

**Cost.** See there.

**Test.** In `tests/product/test_watch.py`: `test_failed_first_run_is_repeated`.
