# A conflict that one move resolves waits for an undecidable town beside it

Found by the `tail` tester (a model). Open, and in 0.7.0 too.

**Symptom.** On a first night, 12 pairs of cells conflict on the air. One cell of each pair has a constraint with an undecidable town, and 7 free channels. All pairs stay `incomplete` for the 100 s observed after the checkpoint. Beside an easy town, they are solved.

**Cause.** The moved cell joins the town's region, and its partner follows. Every member of a region counts as unsettled, so no completion commits, and `CompletionScheduler.step` keeps `stuck_since` infinite, so no probe starts. Only a turn remains, which by its formula takes up to 40 minutes among 37 members.

**Fix.** None yet. An unsettled part could get a probe if one of its cells has a free channel against the channels in force.

**Test.** `tests/core/test_completion_limits.py -k beside_an_undecidable_town`, which is expected to fail. It scripts the membership of the region, so a fix in the rules for joining needs another test. It passes if unsettled cells get probes too. A real town of 60 cells shows the wait in the simulator too, but after 15 simulated seconds its search is too costly for a test.
