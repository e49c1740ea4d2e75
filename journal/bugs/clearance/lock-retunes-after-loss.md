# In the observation mode, a cell was sent to its lock after a lost disk

Found by the simulator (seeds 81008124, 81008133, 82002106, 82002227 and 82002230 with `--losses --radios --observation`).

**Symptom.** A radio that had always been off its lock was retuned before the cut-over.

**Cause.** The replaced store observes a cell on its lock, which may have been in force, and the gate lets a cell return to a lock.

**Fix.** A cell that is confirmed off its lock after a loss waits for the cut-over. Moving its target instead broke P12 on 2 of 200 seeds.

**Test.** `tests/core/test_observation.py::test_cell_off_its_lock_is_not_retuned_after_a_lost_disk`.
