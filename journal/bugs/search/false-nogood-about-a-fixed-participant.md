# A false empty nogood beside a participant that one agent took for offline

**Found by** the simulator's nogood checker: `chanmesh simulate --faults --seeds 6000052529` on 0.5.0.

**Replay.** These are the derivation rows of that run, with their literals opened. `opg21/ce23` is committed on 3. `opd19/cd20` has the channels 0, 3 and 4, and differs from it.

| Step | Author | Result |
| --- | --- | --- |
| | opd19 | Starts its search with opg21 fixed, at `ce23` = 3. |
| | opg21 | Joins through other neighbours, and moves `ce23` to 0. |
| 2555 | opd25 | Not `cd20` = 4. |
| 9274 | opc10 | Not `cd20` = 0, `opg21/cc22` = 4 and `oph14/cb16` = 3. |
| 9942 | oph14 | From 9274: not `cd20` = 0, `cc22` = 4 and `ce23` = **0**. |
| b0c7 | opd19 | Empty, assuming opg21. 2555 excludes channel 4, 9942 excludes 0, and the fixed `ce23` = **3** excludes 3. |

**Cause.** Resolution drops every literal about a fixed operator as true. A sealed literal from another agent can name a tentative channel, so the last step assumed both 0 and 3.

**It could not refute.** The step that drops a literal adds its owner to `offline`, every resolvent inherits that, and such an empty nogood aborts the attempt without an audit. It blocked a solvable change until the retry.

**Fix.** A nogood carries its owners' priorities, and only an operator that searches has one. An agent does not store a nogood with a priority of an operator that it has fixed. It has the attempt
retried, as it does for a frame from that operator. A stored nogood had the same fault after a restart beside an owner that had gone offline, and is now discarded.

**Failed attempt.** About 20,000 random cooperatives of 4 to 6 members with one wrong presence did not reproduce it, so the test gives the priorities to the engines directly.

**Cost.** While one agent cannot reach a participant that others can, an attempt that sends it such a nogood is retried, also if the literal was true.

**Test.** `tests/search/test_fixed_participant.py`.
