# On a first night, the acceptor is retuned although the declarer could move

Found by the `core` tester (a model).

**Symptom.** Twelve pairs of operators joined together, each with two conflicting `current` channels. In most pairs, the acceptor moved (P9).

**Cause.** A cold attempt has no unforced moves, so the priorities decided. A declared constraint raises a priority, and an acceptance does not.

**Fix.** The lower acceptor sends a `YieldRequest`, and leaves its cell until the `YieldReply`. The declarer tries its own cells once it knows all its neighbours' channels.

**Test.** `tests/core/test_first_night_retunings.py`, `test_declarer_moves_before_the_acceptor`.
