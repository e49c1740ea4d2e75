# A rotation locked out an interrupted join

Found by a model.

**Symptom.** A token from before a rotation was used during it, and `join` was interrupted. After an unforced `rotate-ca finish`, every repeat failed.

**Cause.** The used token no longer delayed `finish`, and it pinned only the retired authority.

**Fix.** Before it uses the token, `join` fetches the new authority over a verified connection and saves it, so a repeat trusts it. Refusing `finish` was rejected: the leader cannot tell an interrupted join from a completed one whose agent has not started. Cost: one more connection for such a token.

**Test.** `tests/coordinator/test_interrupted_join.py::test_interrupted_join_can_be_repeated_after_a_rotation`
