# A delayed read made a running member `incomplete`

Found by a model.

**Symptom.** A member beside an offline neighbour listed it as `unverified` after a handover, if one of its reads reached the new leader.

**Cause.** Only a `Sync` that was built to open a session had `voted_peers`. A delayed one opened the new leader's session without it, which means a restart.

**Fix.** Every `Sync` of an agent that has had a session carries the links of its stored votes.

**Cost.** Those names are in each `Sync` while a vote is stored.

**Test.** `tests/core/test_handover.py`
