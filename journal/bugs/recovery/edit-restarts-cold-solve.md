# One member's edit aborted the whole cold solve

Found by a model.

**Symptom.** A cold solve of 5 s had 15 attempts and no verdict in 60 s, while one member changed its shared cells' lists every 2 s.

**Cause.** Neighbours kept the nogoods from the earlier list, and derived an empty nogood from them. Its audit failed, and the leader aborted the attempt.

**Fix.** The revisions in force have a solution, so an empty nogood in their cold solve is no longer audited. Trace requests follow its derivation, and each author restarts its own search from its candidate
(`core/agent/audit/retraction.py`). Votes, and the other agents' searches, stay. Restarting only the root was rejected by reading, because the other holders would derive the same nogoods again.

**Cost.** The authors pause for 0.1 s, doubling up to 8 s if that repeats within one epoch, and lose their valid nogoods too. A cold solve over contradictory recovered states waits for their repair.
If an agent of 0.5.0 is among the authors, the solve starts again as before.

**Test.** `tests/core/test_cold_solve_edits.py`
