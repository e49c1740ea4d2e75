# After a failed command, `watch` delivered an earlier epoch

Found by a model.

**Symptom.** The command got the epochs 3, 5, 4, 5, and so went back to a channel that a neighbour had taken.

**Cause.** A pending revision hid epoch 4 from the running `watch`, so the state file stayed at 3. The restart replayed
epoch 4 in its stored form.

**Fix.** `watch` writes the result to the state file before it runs the command. A restart repeats that result, and
resumes after its epoch. Advancing the file at every epoch instead would cost an fsync for each of the cooperative's
epochs.

**Cost.** A second write of the state file for each run. 0.5.0 cannot read the new state file; its own still loads.

**Test.** In `tests/product/test_watch.py`: `test_failed_change_is_repeated_before_any_earlier_epoch`.
