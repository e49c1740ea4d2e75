# In a shared search, saves kept a deferred link from binding

Found by the `limits` tester (a model), on real processes.

**Symptom.** One save a second left both ends in conflict on the air for 84 s.

**Cause.** Each save ended the completion, and its commit used up the probe or turn that the link needed.

**Fix.** A completion survives saves, and continues at the new revision in force. A save that commits without the links uses up no turn.

**Test.** The obstacle `checkpoint` in `tests/simulator/test_stream_runs.py`.
