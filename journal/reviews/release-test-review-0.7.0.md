# The last changes to tests and checkers before 0.7.0

Status: current up to 6e01646c.

A fault test or a checker may only be replaced by one that is as strict. A language model that wrote none of the changes read each commit from eaf7f683 to 6e01646c
that modifies a test, a checker or a benchmark's check, and eleven older commits. No commit in that range changes `models/`.

*As strict* means that a change stops only false reports. A verdict is by reading, unless it names a test. Nine commits were looser, and each has been narrowed or
reverted. The reviewer wrote the repairs of eight, and another language model has [read those](#the-repairs).

## Looser, and repaired

| Commit | What could pass | Repair |
| --- | --- | --- |
| faee6cbf, the check of locks | **P12, and the product did it.** In the observation mode, a locked cell that was confirmed on another channel moved there. A neighbour could then take the locked channel, and the lock was refuted at the cut-over. | 01261d70 deletes the exemption, and the cell returns to its lock. 8b8b1218 refuses a `current` that the lock would override. |
| faee6cbf, the check of moves | A target could return to a channel that was confirmed before a later search or order. | 32264568: the confirmation must follow both. |
| a6b7b163 | Any observed cell could miss its target. After a lost disk, a cell could move onto its lock although a neighbour had its channel. Without radios, any cell that declares a constraint counted as never started. | 32264568: these need a conflict, a cell without a binding constraint, and a constraint that has been unbound. Earlier, dfd45936 deleted its exemption from P6, and 66ecac73 restored its workload. |
| e8891a32 | P3. The oracle kept a violated `max_separation` or `max_distinct` whole. That has no solution, so it confirmed every refutation. | 9304622c models the parts that bind. |
| 2f3b6bcb | The previous release got no rule of three cells, although it has three such types. | 9304622c draws them again. No upgrade history was recorded for this review. |
| 8d1f5860 | The timeout of a fault test rose from 500 s to 540 s. | e6dcebc3 restores it, and the leader detaches a silent member 30 s earlier. |
| 2d40ce21 | It deleted the test of a member that crashes and returns before the checkpoint. | 5a1fb9bc restores the test, which passes. |
| 28501b69 | Every nogood of an attempt could use the deferred end of an offline member, even one that does not name that member. | f655d6c8 requires the name. |
| d314870b | An agent's own warning excused a lost acceptance, also with an intact record or a healthy neighbour. | f8b7b197 requires a lost key or registry, and a fault of that neighbour. Both are now reverted, so the history that needed the exemption is reported again. |
| 1530a8dc | The first quiet state of a withdrawal run was not checked. | 15ad66bd had already restored that check. The remaining wait only selects the baseline, and fails on a timeout. |

The violations are in `tests/simulator/test_checker_exemptions.py`, `tests/simulator/test_observation_seeds.py`, `tests/core/test_observation.py` and
`tests/test_promise_check_exemptions.py`.

## The repairs

Each repair's changes to existing tests and checkers, compared with its parent and with eaf7f683:

| Commit | Parent | eaf7f683 | Reason |
| --- | --- | --- | --- |
| 01261d70 | Stricter | As strict | The check of locks is identical to that of eaf7f683 again. The replaced test asserted the violation, and was newer than eaf7f683. |
| 32264568 | Stricter | Stricter for three exemptions, and as strict for confirmations | Each new condition implies the old one, and the replaced test keeps both of its cases. eaf7f683 had no exemption for a confirmation, because the product did not follow one. |
| 9304622c | Stricter | As strict | The oracle's parts equal the product's for the rules that the load draws. eaf7f683 dropped them, so it would report true refutations. |
| e6dcebc3 | Stricter | Stricter | The timeout is 500 s again, and the test is newer than eaf7f683. |
| 5a1fb9bc | Stricter | Stricter | The file is identical to that before the deletion, and the test is newer than eaf7f683. |
| f655d6c8 | Stricter | As strict | Every nogood is still checked. Only one that names the offline member may use the end that its neighbour really holds. |
| f8b7b197 | Stricter | **Looser** | eaf7f683 excused no lost acceptance. Any earlier loss of the registry counts, even if the record was stored again since. So does a fault of the neighbour that ended before the replacement. An acceptance that an agent drops in those cases passes, if the agent warns of it. **Both it and d314870b are reverted,** so that check is again the one of eaf7f683. |
| 8b8b1218 | Stricter | Stricter | It only adds a test. |

## Stricter

| Commit | Reason |
| --- | --- |
| 51480ba7 | `excluded` must list a constraint that only a refuted correction violates. |
| f38adfca | The parts of a violated rule must hold for its unobserved cells. |
| dfd45936 | It deletes an exemption from P6. A pin now also holds against a corrected channel, like against any other move. |
| 0d8bf7ed | A reused revision number no longer excuses a refutation. |
| 15ad66bd | It checks a state that 1530a8dc had skipped. |
| 66ecac73, 01654d52, 9d26c80c, 3e2f1b41, 0a858f83, 2192344c | They add loads, faults and rule forms. 3e2f1b41 and 0a858f83 change what a seed draws. |
| b7f385d4, bb5d0333, dcb82648, 8463dc76, f7c451ad, ba040224, 967908dd, 7da90368, f3b64910, 074c9266, 6e01646c | They add cases, and keep the existing assertions. |
| f0a42316, 94a32416, 50f7d91f, f5d97451 | They only add tests, and a property that the search interface requires of two test doubles. |

## As strict

| Commit | Reason |
| --- | --- |
| 2a4ebeee | Only the last correction excuses a move. A disk that is lost after its vote has lost as much as one that is lost after the commit. Tests show that an earlier correction and an earlier loss excuse nothing. |
| 54a97658 | The scenarios and assertions are unchanged, and both event budgets are below what 60 s of CPU time allowed. It no longer detects slower events, which no promise covers. |
| 320b6c9c | The wait is inside the unchanged timeout. |
| 5b43379b | An operator without radios claims its earlier targets until it confirms, so the report of a waiting neighbour was false. |
| b410e5ac, 46a73ebd, d05033c2 | A recording that never ended now ends and is checked. The first night's answers are verified, and undecided changes are still counted. |
| 879f4c12 | No field of a retuning in 0.6.0 can be `{}`, so all of them are still compared. |
| cf50fbd3 | It divides the saves at the member's real first state, and adds no exemption. |
| 8561d0b8 | The fixtures of earlier releases keep their assertions. |
| 624ff40d | The expected claims are still exact, and the product keeps one more. |
| 66ef53bf, 4d222d45, d0a2d60b | They follow new thresholds and schedules of the search, which no promise covers. d0a2d60b lowers a threshold in its test, so that test does not cover the default. |
| ad806c61, d4a437fe | The second reverts the first. |
| c38bdd47, 81849206, 7a0cecb9, 38afd576, e856022c, f1c5294c | They move, share, reorder or rename code. |
| b798ea0a, 59841321, dda0fef2, 9a36acbc | Docstrings, the journal's index and plots |
| d89ab7f9 | In the mode, a radio may be told only the target from before the mode. The order must still match its epoch, and P13 checks the start. |
| e88e0bc2 | The excused 404s are a subset of those that were excused from the cold start on. |
| 2b292039 | No leader has heard of the excused save, and it must still accept no new terms. |
| 205977eb | Only a nogood that names the pins may assume them, and such a nogood cannot refute. |
| 8b30feab | The member must be refuted, and the oracle must find that only fixed channels block its move. |

## Seeds

After the repairs, seeds 1 to 60 pass with `--faults --observation` in five mixes. Four later seeds failed, and they also fail without the repairs.

| Seed | Further options | Report | State |
| --- | --- | --- | --- |
| 68 | | A nogood excludes a solution. | The checker was wrong (28501b69). |
| 126 | `--held --radios` | P6 | A delay in the product, fixed by 6e01646c |
| 112 | | P1 | A wrong answer of the product since 39a9221d. See below. |
| 148 | `--held --radios` | P12 | A false report, listed under [open findings](../../docs/testing.md#open-findings). |

In seed 112, two members in a conflict are frozen after a cold start, and the registry is then confirmed. One replacement ends its observation without the other's vote.
Its agent has no copy of the other's end, and every channel fits an unknown end. The member reads `incomplete`, but the conflict leaves the leader's count, so the
cooperative reads `solved` while the conflict stands. The fix makes such a cut-over wait for the neighbour's vote.
