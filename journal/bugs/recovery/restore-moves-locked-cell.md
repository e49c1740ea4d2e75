# `restore` moved a locked cell

**Found by** a model. The backup had the lock in a refuted revision. After the restore, the agent regained channels with the locked cell on another one.

**Cause.** The revision in force gained the saved revision's locks only while the store held the state in force.

**Fix.** While the state is lost, an older revision gains each lock that names its cell's last known channel, from the store or a neighbour's copy.

**Test.** `test_restored_store_keeps_the_lock_of_a_refuted_revision` in `tests/core/test_later_saves.py`.
