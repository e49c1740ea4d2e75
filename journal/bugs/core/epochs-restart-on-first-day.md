# Epoch numbers restarted at 1 on a cooperative's first day

**Found by** an earlier review (a model), as K11. With the registry and `last-epoch` both lost, numbers repeated until a member
that knew an epoch connected.

**Cause.** Only the cooperative's age told a new registry from a lost one.

**Fix.** `init` writes the file `never-started`, which a copy invalidates and the first commit deletes. Only such an original
directory numbers from 1, and only within ten minutes of `init`. That commit also renews the change time that the file names, because an incremental restore returns it. Any other starts from the clock, and one that has been started before takes an empty registry for lost.

**Limit.** A snapshot of the file system from before the first start is identical to the original. A first start five minutes after `init` therefore equals one after
a start, some epochs and a rollback in those five minutes. The quick start (C16) prints epoch 1 for the first. **Cost.** A new cooperative
whose directory was moved, or that starts later, does not start at epoch 1.

**Test.** `tests/coordinator/test_lost_membership.py::test_epochs_continue_above_the_lost_ones`. The expected failure
`tests/coordinator/test_repeated_recovery.py::test_epochs_grow_after_a_rollback_to_before_the_first_start` shows the limit.
