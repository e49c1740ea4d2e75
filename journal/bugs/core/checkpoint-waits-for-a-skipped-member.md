# A checkpoint stalled for 65 s on votes that skipped a member

Found by the simulator, seed 94000832 with `--liveness`.

**Symptom.** Most members of a first night had no channels until the checkpoint's timeout.

**Cause.** Their votes skipped a hub as absent. The hub then came into force by its own attempt, and left the checkpoint. The leader rejected those
votes, but counted them as neither missing nor unmatched, so it told nobody to go on without the hub.

**Fix.** A rejected skip makes its link unmatched, and the rules for stragglers apply.

**Test.** `tests/core/test_checkpoint_skips.py`.
