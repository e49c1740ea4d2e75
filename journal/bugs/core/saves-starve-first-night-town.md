# Frequent unrelated saves keep a solvable town from completing its first night

Found by the `tail` tester (a model). Open, and in 0.7.0 too.

**Symptom.** After the checkpoint, three of a town's 24 members each edit an unconstrained cell every 0.5 s. The town keeps its deferred links for the 100 s observed, and completes 7 s after the saves stop. With a save every 3 s, another seed completed in 25 s.

**Cause.** Not traced. Each save rebases its member's shared search (`BatchSearch.follow_goal`), and each commit clears the saver's `Completion.moved_cells`. Either may undo the town's progress. In the simulator, four of five runs with staggered saves were incomplete after 30 s, while all five without saves completed within 17 s. With the three saves at the same instant, both runs completed within 11 s.

**Fix.** None yet.

**Test.** `tests/core/test_completion_limits.py -k beside_unrelated_saves`, whose case with saves is expected to fail.
