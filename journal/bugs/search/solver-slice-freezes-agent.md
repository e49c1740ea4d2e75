# Two contradictory cells froze an agent for 40 s at a time

Found by the `core` tester (a model).

**Symptom.** With lists of 2,518 and 1,367 channels and two contradictory rules, the agent's process answered nothing for 13 to 40 s at a time.

**Cause.** A MiniSat call was limited to 1,000 conflicts, whose cost grows with the square of the longest list.

**Fix.** Lists of over 256 channels go to CaDiCaL, in calls of 250 conflicts ([decision](../../decisions/sat-call-time.md)).

**Test.** `tests/search/test_solver_slices.py`.
