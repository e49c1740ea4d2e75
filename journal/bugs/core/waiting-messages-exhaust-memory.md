# Waiting peer messages had no byte limit

Found by a model.

**Symptom.** An agent that no leader had answered grew by 823 MiB after 500 frames of 1 MiB.

**Cause.** The runner emptied its bounded inbox into a list of the core, which was bounded by count only.

**Fix.** That list also holds at most 32 MiB, as encoded. Senders retransmit the excess.

**Test.** `tests/agent/test_waiting_messages.py`
