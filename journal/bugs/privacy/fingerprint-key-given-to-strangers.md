# Any member could get the key of another's fingerprint

**Found** by a model. The administrator's own member named alder, received the key, and confirmed one of 50,000 guesses
of alder's channel against the registry.

**Cause.** Every full handshake and sealed update carried the key, and it never changed.

**Fix.** It is sent only with an end that has a cell, and never in a what-if. A state that drops a neighbour uses the key's next generation. No new
state uses the key of earlier releases, so a leaked one is useless from the member's next commit on.

**Cost.** Every neighbour needs the new key: see dropped-neighbour-blocks-disk-recovery.md.

**Not closed.** An operator that a saved revision gives a cell to, even one that is then refuted, can still test guesses together with the administrator.
A present neighbour and the registry hold all that a lost agent has for its own guess.

**Test.** `tests/core/test_recovery_key.py`.
