# A change beside a waiting proof stayed blocked after a neighbour made it contradictory

**Found by** a model, by reading, and confirmed in the simulator. A change waited for an offline member's saved revision, and its relaxed
attempt found a solution. An online neighbour then removed the channel that this solution needed. The change stayed `blocked` until the nightly run (O18).

**Cause.** The owner remembered the solution until its next save or nightly run, whatever became of the votes behind it.

**Fix.** It follows the leader's table of relaxed solutions, as any other blocked change does. That drops a solution when a vote is stale or a voter saves.

**Cost.** One more relaxed attempt after each such event or change of leader, with a backoff from 2 s to 60 s.

**Test.** `test_change_beside_a_waiting_proof_is_refuted_once_another_neighbour_contradicts_it` in `tests/core/test_change_verdicts.py`.
