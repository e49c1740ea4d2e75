# A large refutation disconnected its agent for good

Found by a model.

**Symptom.** After a small contradictory edit of a 13.5 MB document, every connection to the coordinator closed with "frame of 18586870 bytes exceeds 16777216 bytes", also after a restart.

**Cause.** One `Sync` holds two sealed declarations for each changed link, and frames were split by count only.

**Fix.** A `Send` or `Deliver` above 16 MiB travels as `Fragment`s of 1 MiB (`coordinator/outbox.py`), up to 256 MiB. That covers every control message in both directions, which a bound on the exclusions would not. Cost: protocol version 6 at both ends of the connection, whatever the feature level, and the reassembly buffer at the receiver.

**Test.** `tests/coordinator/test_large_messages.py::test_message_above_the_frame_limit_reaches_the_leader[sync]`
