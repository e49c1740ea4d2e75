# An old disk that replaced a full one was not checked for a rollback

**Found** by a model ([silent-rollbacks.md](../../decisions/silent-rollbacks.md)). A script then showed a violation of the promises after such a replacement.

**Cause.** A member that may have answered from memory was exempt for the whole term, so that its restarts would take back no epoch.

**Fix.** The record also has the full disk's durable epoch. A store with an earlier one is another disk, and is checked.

**Test.** `tests/core/test_lost_histories.py::test_old_disk_that_replaces_a_full_one_is_checked_for_a_rollback`.
