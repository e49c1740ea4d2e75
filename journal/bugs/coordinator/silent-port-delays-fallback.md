# A silent port delayed the dial-back by 60 s

Found by a model.

**Symptom.** A first constraint took a minute if the peer's published port accepted TCP and sent nothing.

**Cause.** The fallback timer was cancelled when TCP connected.

**Fix.** It restarts instead, with 1 s for the two round trips of the handshake. The dial continues. Cost: the neighbours of a hub that is slow with its handshakes also send connection requests.

**Test.** `tests/net/test_liveness.py::test_peer_behind_a_silent_port_is_asked_to_dial_back`
