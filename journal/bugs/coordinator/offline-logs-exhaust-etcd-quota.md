# Offline members' logs exhausted etcd's quota

Found by a model.

**Symptom.** 123 large edits for each of 200 offline members raised `NOSPACE`, and no replica could lead.

**Cause.** Each log was bounded, and their sum was not.

**Fix.** Above 256 MiB in all, the leader drops the largest logs. Cost: their members keep their channels, but repair their links on returning, and answer 404 for the missed epochs. The bound assumes a quota of at least 1 GiB.

**Test.** `tests/core/test_bounded_growth.py::test_logs_of_offline_members_are_bounded_together`
