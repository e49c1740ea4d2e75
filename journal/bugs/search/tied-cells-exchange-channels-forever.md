# Two tied cells exchanged their channels forever

- **Found by** a model, which ran CELAR scen02 with one cell for each operator.
- **Symptom.** The lanes kept about 30 cells in conflict and were unsolved after 400 ticks, although the instance is easy.
- **Cause.** Each end of a broken tie followed the other with probability 1, and both then waited equally long. A lane in which they moved in the same tick repeated that.
  No weight grew, because each move repaired the tie as its cell saw it.
- **Fix.** A cell that leaves a broken tie waits one further tick in a random half of the lanes. The instance takes 40 ticks. See [port-ties](../../decisions/port-ties.md).
- **Test.** `test_two_ends_that_follow_each_other_at_once_agree_in_all_lanes` in `tests/search/test_tie_moves.py`.
