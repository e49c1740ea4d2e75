# Two seeds leave a channel unprotected (open)

Found by the simulator at 8099c75. Both also fail at 0d77ed6. Neither is traced, so the checker may be wrong, and no fix was tried.

| Seed | Symptom | Faults before it |
| --- | --- | --- |
| `--faults` 14400001999 | In epoch 12, `opb2` takes a channel that conflicts with one that `opd4` was told. It is `incomplete`, but lists no unverified link. | `opd4` commits in epoch 10, is revoked and enrolled again in epoch 11, and its disk fills 10 ms later. |
| `--losses` 14300000898 | `opb20` moves into a conflict with the intact `opa2`, which it lists as unverified. | `opa2` is offline, `opb20` loses its disk, and the registry is lost repeatedly. |

**Test.** `tests/simulator/test_untraced_seeds.py`, strict expected failures. A change of timing can make a seed pass without a fix.
