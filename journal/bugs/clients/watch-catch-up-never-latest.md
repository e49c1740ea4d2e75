# A catch-up ended on `is_latest: false`

Found by a model.

**Symptom.** After a retuning and a save that moved nothing, the only run was a replay.

**Cause.** `watch` filtered the latest result out as unchanged, and did not record that its last run was a replay.

**Fix.** The state has `is_latest`. If it is false, the latest result is delivered even if nothing else differs.

**Cost.** One more run, with empty `changes`.

**Test.** In `tests/product/test_watch.py`: `test_catch_up_from_a_state_file_of_0_5_0_ends_on_the_latest`.
