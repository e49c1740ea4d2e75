# Review of the changes to existing tests and checkers in 0.8.0

Read by a reviewer (a model) that wrote none of the changes.

It covers the commits after be5338c4, up to 0055120c. Later commits were not reached, and nobody else has read the reviewer's repairs.
Commits that only add tests have no verdict, and neither has the content of new files. The verdicts come from reading the diffs; only the repairs were run.

Of 70 commits, 18 are stricter, 24 are as strict, 15 only follow an interface, and 13 are looser in some part.
No existing test got a skip. Of the tests that lost an xfail mark, only that of seed 71011425 had been weakened.

| Commits | Verdict | Reason |
| --- | --- | --- |
| a62a8553 | LOOSER | `_follows_radio` is a new exemption: a cell that was once in a conflict may be observed where its radio is. It could hide a needless move of a target onto the true channel, but no wrong channel. Kept, as that is the new behaviour. The workload gains exports and reverts, and an xfail ends. |
| ee266bdc | LOOSER | `_find_earlier_statement` accepted any `current` from before the mode, so an overwritten one could win. **Repaired:** only the last one counts, and `test_statement_checker.py` rejects an overwritten one. Kept: the last one still excuses a move, because the agent believes it. |
| 397681e7 | LOOSER | A cell without `current` may move if it was added after the epoch that its agent had applied when it heard of the mode. A false statement in a file counts as a statement. This could hide a move of such a cell just after the mode begins, at an agent that lags. Kept: that agent cannot tell the order. |
| efaba9de | LOOSER | The recorder copies `Variant.marks` from the product, and only `checkers/observation.py` judges them. A wrong mark that moves no cell could pass. Kept: an independent model of the marks is no small repair. The exit code in `test_confirm.py` follows the interface. |
| 0a4e8b1e | LOOSER | `StopChecker` skipped every repetition of a stop, also after its cycle had ended. **Repaired:** it judges a repetition with the channels from before the first order. A second reader found that the order's old epoch still excused a late repetition. Such an epoch now counts for 8 s only. `test_repeated_stops.py` fails without either. |
| a1a23e26 | LOOSER | The walk accepts a radio on a claimed channel while it is confirmed off. Kept: a claim promises no more, and the cell must still reach `on_air`. |
| a1bfdbc4 | LOOSER | Took the radios out of seed 71011425, whose xfail later ended without them. **Repaired:** it runs both ways, and passes. |
| 9dee2210 | LOOSER | A scripted xfail replaces seed 82001163, which was deleted. **Repaired:** the seed is back, and passes. |
| f496b2ee | LOOSER | A person replaced one of two hooks, so their swap before the mode had no test. **Repaired:** a new test sets the tokens, and checks the stop of each cell. Its first version did not assert that both occur. |
| f63b04a5 | LOOSER | Two repeated events were compared only in `transmit`. **Repaired:** a report must be equal but for its epoch, and a revocation must again list its cell. Kept: the events of a frozen agent may be empty, which the changelog lists as a break. It could hide a missing channel in `assignment`. The new expectation `[1, 1]` of a first event also hid that the example hook of 0.7.0 then switches radios off; 84b3c81c has a strict xfail for that. |
| d2470790 | LOOSER | Without `--per-cell`, a hung stop now delays another stop of its run for the whole timeout, not for 5 s. Kept: the strict xfail `test_stop_that_hangs_delays_no_stop_of_its_run` records it. |
| f308f9f1 | LOOSER | One test replaced a person's stop by a hook's. **Repaired:** it has both. Kept: after an upgrade, a hooked swap now waits for a confirmation, as the upgrade steps say. |
| f6a17c57 | LOOSER | The walk replaces the document of any restored store that is frozen, and waits 90 s instead of 60 s. It could hide a needless freeze. Kept: a freeze after a cold start is documented, and the walk does not know of cold starts. |
| 484d1042 | stricter | `checkers/what_if.py` excuses a refusal only above the budget. Any charge of a private cell used to count as that. |
| 66ebd5ef | stricter | Narrows that exemption. |
| fabb759c | stricter | A start must also fit constraints that bound unknown to its agent. An xfail ends. `take_run` allows 0.5 s for the new check of links. |
| ae06d21a | stricter | Halves the exemption for a removed cell after a loss. |
| 21298bbb | stricter | Every acknowledged withdrawal binds. |
| e570fb76 | stricter | Expects more hidden conflicts to be listed, by equality. |
| cab42f19 | stricter | Stations run the real scheduler, with a new check. One test that states a false channel turns `applies_transmit` off, which was the earlier behaviour. |
| 0aa8f49e | stricter | Adds a liveness run, and ends four xfails. |
| 97e95c45 | as strict | Waits for the precondition of a new workload. Its limits are unchanged. |
| 425591b8, 088a7d21, d5176565 | as strict | The models of the schedule follow the new rules, and still compare whole states. |
| 8eba2f37, 2b8e24ad, fe118644 | as strict | The wire audit classifies new messages. `CycleProbe` has a channel, which is audited as an own claim. The others may have none. |
| eab7a0a0 | as strict | A scripted case replaces seed 68, and checks both directions. The seed is back too, but without its sabotage check, because it no longer reaches that case. |
| 75545e14 | stricter | A stale event must again have the channels. |
| 52f507b7 | as strict | An xfail ends unchanged. Early moves are now required for the band plan only, with the same towns and times. |
| 42714383, 9e16bc25, 5572ffaf, b1fdfd7c, 319cb877, effce3bd | as strict | The setup changes so that the same state is still reached. The assertions are unchanged. |
| 3c43b55d | as strict | Waits until the agent has noticed the lost coordinator, because an answer stays valid for a moment. |
| 16026d3c | as strict | Damages both tables of a mirror, while `test_disk_damage.py` covers each alone. A restore no longer needs a restart. |
| 0fd1bc91, 3e6ab654, 52e413ac, e2b0a4b0, aec10a00 | as strict | An exact expectation replaces one that was wrong or depended on timing. |
| f06a57bf, ac07d942, 277fd59e, c4b1bb3c, 0d4b7e49, cfdbdc4a, 12aaca44 | stricter | More cases or assertions, or a setup that now reaches the bug. |
| 0928a118, 51f990c9 | stricter | An xfail ends, and its test is unchanged. |
| 4cf303e8, 4e17b5b7, d3d7c4d9, c228a327, 536ea1ed, a4bd6b46, 1a54dfab, 49cac8c5, 6d953fe4, 6212467f, b3a7cdc7, 4a5d3b6c, 767a9242, 762df40a, 4b079371 | interface | Names, signatures, removed fields, texts or moved helpers. |
| 7c8a5095 | as strict | A sabotage test gets seed 1, with the same sabotage and assertions. The reviewer ran it: caught in 3 of 3 runs, and no violation in 3 runs without the sabotage. |
| 4c414da8 | as strict | The model keeps an announcement through a first plan, and a run needs no epoch. |

## Other findings

- `check_promises` of a scripted `RadioCooperative` did not complete the log of the air, so that checker returned at once. It now runs, and the tests pass.
- The two repaired checkers ran on seeds 1 to 70 of four mixes and 1 to 79 of five, and reported nothing.
- One of those runs, `run_seed(34, has_observation=True, has_held_saves=True)`, reports an attempt that stalls without any fault. It does so on be5338c4 too. The reviewer did not find the cause.
