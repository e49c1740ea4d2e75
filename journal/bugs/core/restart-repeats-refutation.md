# A participant's crash repeated a whole refutation

**Found** in the project's own journal ([design-review.md](../../reviews/design-review.md)), and reproduced in process.

**Trigger.** It crashes late in the search. In a simulated refutation of 9 s, 5 of 8 crashes from the sixth second on made it 18 to 19 s, and none of 14 earlier ones did.

**Cause.** The audit fails on a nogood that was sent before its row was stored. Rows were stored once a second.

**Fix.** Once a search is a second old, a step that sends a nogood stores the derivations first, and its frames wait for that fsync (`AgentOutput.delays_peer_messages`).
A global attempt does not, because thousands of co-hosted agents would share one disk's fsyncs. A crash in a search's first two seconds can still lose a derivation.

**Cost.** One fsync in each such step: 217 instead of 89 in one simulated refutation. On real processes, a prototype that applied the rule to a cold solve refuted four channels for the Mycielski graph of 23 operators
in 31 and 25 s, against 28 and 40 s without it. With 20 ms added to each commit, it took 33 and 32 s, against 27 and 33 s. These are two runs each on a busy machine.

With the sync before each new channel, a hard refutation on a disk with 100 ms fsyncs took 124 and 144 s instead of 52 and 53 s, by a model. Such times are noisy.

**Test.** `tests/core/test_outage_limits.py::test_restart_of_a_participant_does_not_repeat_a_refutation`, and `tests/agent/test_delayed_frames.py` for the real driver.
