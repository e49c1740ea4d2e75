# A replica that missed the start of a rotation creates a second successor (open)

Found by a model, by reading.

**Symptom.** A replica is down from before `rotate-ca start`. The registry is lost in mid-rotation, that replica leads, and the administrator repeats `rotate-ca start`.
A member that had renewed then cannot connect, and needs `invite --replace`.

**Cause.** The leader creates another authority with the same number. The other replicas read it from the registry, and overwrite their successor.

Without the second `start`, the leader steps down about 10 s after another replica returns, and the first rotation continues.

**Why it is open.** A leader that is alone has the same files and registry as one whose cooperative never began a rotation, and renewed members fail its handshake.
A fix has to trust two successors until `finish`, which changes the registry's row and the authority's files. It was not attempted.

**Test.** `test_rotation_after_a_missed_start_keeps_the_first_successor` is expected to fail. `scripts/reproductions/history/leader-that-missed-rotation-start-locks-out.py` shows it on real processes.
