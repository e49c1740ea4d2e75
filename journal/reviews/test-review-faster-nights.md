# Review of the changes to tests and checkers for the faster first nights

The reviewer is a model that wrote none of the changes. Nobody else has read its repairs.

The table covers the commits after 980bde21, up to 7b9b50ff, that change or delete an existing test, support file or checker.
Commits that only add tests have no row, except those whose tests had never been seen to fail. For these, the reviewer mutated the product by hand, one change at a time.
Times are simulated. A verdict without a figure or a mutation comes from reading the diff.

| Commit | What changed | Verdict | Action |
| --- | --- | --- | --- |
| 2b574617 | The limit for two linked towns rose from 30 to 60 s. The test also bounds their adoptions. | Looser. The old limit depended on the seed: of 80 runs, 14 exceeded it at 980bde21 and 19 at d03f035f. The medians are 14 and 15 s, and the maxima 39 and 38 s. So 60 s was more than needed. | **Lowered to 45 s.** |
| 99c75c70 | Deleted two expected failures, seeds 950129 and 950566, with their fix. Scripted tests replace them. | Looser: no test ran those seeds. | **Restored** in `test_wrong_start_seeds.py`. Both pass. |
| d108f8ea | The test of a waiting completion bounds its new, longer timeout from both sides. | Looser: it no longer checked that a second completion follows, and waits longer. The product does both. | **Restored** both checks. |
| d5b942b5 | The queen graph's lanes restart once, and not every five waves. | Looser: it needs no solution within five waves of a restart. The old setting timed out in 0 of 16 seeds at 980bde21, and in 3 of 16 at b7f380e1, so its tail may have grown. With the default of 110 waves, the median fell from 7.5 to 6 s, and the maximum from 14 to 11 s. | Kept. Its subject is the adoption after a restart, and those assertions and the time limit are unchanged. |
| 10a93bed, d6ac0a0d | `check_held_saves` accepts a hold if the save could break a rule (`may_break_rule`), or replaces a constraint ahead of a held list edit (`_overtakes_list`). A new checker reports overtaken rules, and five expected failures end. | Looser in that check, because the product must now hold such saves. With a seeded bug that holds every save, the two excuse 25 of 1,203 holds, and 69 of 122 seeds still report it. Without the bug, they excused none in 140 seeds. | Kept. |
| 87c7e1d0 | The new checker of overtaken rules skips a rule whose cells are all observed. | Looser than that checker's first version. No search chooses those channels, and `validity` checks that their conflict is listed. | Kept. |
| c26d3cbc | Three tests of a replaced rule give their cells a common channel. | Looser: with disjoint lists, the rule's removal may now come into force. It is harmless then, and `test_removed_rule_still_protects_after_further_saves_and_a_restart` has that case with a later list edit. | Kept. |
| 6ef72006 | A directory of `add-replica` is expected to start cold. The fixture elects the first replica first, and the launcher confirms the registry of several replicas. | The expectation is as strict, and an expected failure ends. The set-up is looser: it hides a cold first start of several replicas, which is the new documented behaviour. A new test covers the first election. | Kept. |
| ca044f5b | A cell must stay in its local minimum for three ticks, not four. | Looser by one tick. `weight_interval` is 3, so the fourth tick has raised weights and may leave it. | Kept. |
| a4e36429, 1a976457 | The tick had 8 and 18 waves to settle, not 6 and 13. The tests of yielding spaces follow their new rule. | Looser until 1a976457, which restored both limits. | None. |
| 20983dbe | A foreign channel's bytes are no leak if they stay at their offset when every channel is shifted. | Looser only for bytes that depend on no channel. A leaked channel changes with the shift, and a run that diverges reports the match. The seeded leak is still found. At b7f380e1, no seed needs the exemption. | Kept. |
| 2f26807f | An edge is forbidden only once the clusters have formed. | As strict: the test still fails without `is_arbitrary`. | None. |
| c7f0289b | Also mutates the items of two members. | Stricter about crashes, since the old runs remain. The four item types may come from any run. | None. |
| 559596e8 | The wait after failed completions is 16 s for 10,000 members, not 128 s. | As strict: an exact value of the new rule. | None. |
| 3f3a9482, e3f0b7a3, e69f209b | The expected schedules of spaces and lane counts follow new rules. The test of a deleted rule is gone. | As strict: exact sequences. The old lane counts remain for 500 cells. | None. |
| 653a2550, c8b08e7b | The checker expects `partial` beside held entries or held moves. | As strict: an equality. It takes the held moves from the product's variant, and `check_held_saves` judges those. | None. |
| de415f41 | `collector` may import the new module `huge_pages`, which may import nothing. | As strict. | None. |
| 0041df4c, 3992abf0, 3ae45779, 99c0c482 | An old epoch excuses a repeated stop for 8 s only, a swap asserts each outcome, and three expected failures end. | Stricter. | None. |
| 1cb8a230 | Added `test_diverged_checkpoint.py`. | It fails under three mutations of the leader, but not if the agent reports no divergence. | **Added** a test of that report. |
| b12f557e | Added `test_datagram_acks.py`, and moved a fixture unchanged. | It failed under four of nine mutations. It missed the timers in ticks, both mutations of their slack, the wake-up for queued entries, and paced peers. | **Added** three tests, which fail under those five. |
| 96483265 | Added a test of the check of links. | It fails under both mutations of that check. The other three shortcuts had no test of their own. | **Added** `test_cached_tick_work.py`, which fails under five mutations of them. |
| 90255d4e | Added a test of a full disk. | The store's tests fail for a wrong upsert, but passed without the shortcut. | **Added** a test that commits without the trigger. |
| 0db93d21 | Added no test. | `test_remainder_attempts.py` failed under four of seven mutations. | **Added** `test_idle_remainder.py`, which fails under the other three, and without either shortcut. |
