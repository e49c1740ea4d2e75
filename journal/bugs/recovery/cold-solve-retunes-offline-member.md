# A cold solve retuned an offline member

**Found by** a model. A member stopped after its vote. The solve committed, and a neighbour was `solved` on the channels that the member's radios still used.

**Cause.** The stored vote of a disconnected member committed like any other.

**Fix.** A vote that retunes a cell commits only while its member is connected. A member that does not return in time is detached, and keeps its channels.

**Cost.** The solve waits for such a member for 4 s, or an eighth of its age, and the neighbours then search again.

**Test.** `tests/core/test_offline_participants.py`.
