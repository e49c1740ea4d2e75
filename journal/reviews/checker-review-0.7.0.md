# The checkers that changed for 0.7.0

Status: current up to the last commit that [the fifth review](#fifth-review) names.

A language model that wrote none of these changes read the diff of each, and asked which fault could now pass. Where it doubted, it seeded a bug into the
product and ran the checkers. All other verdicts are by reading. It wrote `testing/air` and the simulated radios, which this review therefore leaves out.
[The exemptions](checker-exemptions.md) are the list to keep current, and [the review of the tests](test-review-0.7.0.md) covers `tests/`.

No timeout, limit or seed of a fault test was relaxed. One seed was pinned (168), and faults at one instant are now 1.5 ms apart.

## Gaps that were found

| Commit | What could pass | Evidence | Since ace67087 |
| --- | --- | --- | --- |
| 31faf57f | A member without a document was left out of the snapshot. | A seeded empty store that never reports passed. | Caught |
| 9f7b448d | The history checker believed any `outside_band_plan`. | 1,390 such lines in a history gave no violation. | Caught, with 661 violations of P1 |
| fc693ac7 | A chaos run deferred any frozen member that was blocked for 8 s, before an oracle had judged it. That changed the workload. | Reading | The oracle must accept the state first (by reading). |
| a3399e9f | Exclusion E2 excused a member for the rest of the run. | A seeded freeze of an intact store, long after the loss, passed. | Caught |
| c8fac736 | The check that no store is behind without a lost disk was often off. | It was off in 20 of 66 seeds without a loss. | Narrowed (by reading) |
| b2a1ec44 | `_is_superseded_by_freeze` had no row among the exemptions. | Reading | Kept, and listed |

A seeded store that forgets to adopt the earlier terms of its constraints was caught before these corrections, under P1 and P11.

## Verdicts

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | c8fac736, 669610b4, 9c59d94c, 94a2bb2f, e115b01d, 3a8e842f, ff98e208, 68755a90, ace67087 | Apart from the gap above. Runs are judged from the clients' writes and the faults, and no longer from the agents' stores. |
| Stricter | e6ec8262 | It removes the exemption for an outdated end, and adds lost saves and freezes. A move that nobody has heard of counts as made. |
| As strict | 554f5f6e, 1490d793, f13f968d, 34eed891, d85e7e48, f9589c36, 6b4433b2, bc6ed6e2 | They follow new names and interfaces. |
| Looser, and the old check was wrong | 8100aaff, 06871e8a, 4bd0fbd5, 2325efd3 | A member cannot answer from, or protect, a state that it was never told. |
| The same | 4e457017, 0b673526 | The oracle lacked members without a document, blocked completions, and channels that own rules force. |
| The same | 05559dc4, 7daa0f44 | The simulated operator does what the agent's error asks. 7daa0f44 excuses a missing document for any file that lists a withdrawn channel. |
| The same | ff982f5d | A backup of a frozen store is frozen. It applies only to a member that gives no channels. |
| The same | bc5cb059 | It applies only while a refutation is a copy from an old registry. It no longer requires that the owner has not reported, and compares the repeated verdict by revision only. |
| Looser, with a gap | 31faf57f, 9f7b448d, fc693ac7, a3399e9f, b2a1ec44 | See above. |

## Held saves

These changes add the checker of held saves, five seeded bugs, and a mix that goes on editing refuted documents. The old checkers assumed that a refuted revision
puts nothing into force, so they had to change. They were reviewed before they were merged.

| Finding | Evidence |
| --- | --- |
| No checker required that a save is held whole. | With each entry of a save as a unit of its own, 184 held seeds made 551 such splits and no violation. 14 of the 31 scripted tests of held saves fail with that bug. |
| The agent's own `waiting_for` can turn off `check_held_saves`, without an oracle. | It names a frozen member or a withdrawal only rarely: in none of 1,748 checks of 104 seeds. |
| `_check_withdrawals` excuses a move off a channel that any band plan withdraws, also a later or an ended one. | Reading |
| The history checker does not require that an independent save comes into force. | Reading. Only the simulator does. |
| Five exemptions have no row. | An acceptor's `excluded` beside a refuted declarer; cells of unverified neighbours as private; `_removes_protection`; a held lock on a withdrawn channel; the extra nightly run after a cancellation |

7300d371 closes the first and the third, and adds the rows. The seeded split is now caught. The second and the fourth remain.

## Second review

These verdicts are model-labelled. Another language model, which wrote none of these changes, reviewed `scripts/promise_check`, `testing/air` and the later commits.
A verdict without a number is by reading. It did not review the model (bb208fe2), the simulated radios, or the radios of `chaos run`, which produce the input of `testing/air`.

### The promise check

Five of six recorded histories had violations before its rules were relaxed. Each corruption below changes one event or one answer of those histories.
All six still pass after the corrections. No new history was recorded.

| Commit | Relaxation | Verdict | Corruptions reported, before and after |
| --- | --- | --- | --- |
| 2d19942e | The `assignment` of a `watch` event was no longer compared with its epoch. | Too wide, and narrowed. P2 forbids mixed epochs. | 0 and 281 of 281 |
| 2d19942e | `is_enforced` passed if any later epoch was `solved`. | Too wide, and narrowed. It needs the status `solved`, and such a result between the previous and the next event's epochs. | A false flag: 37 and 238 of 238. With a false status too: 35 and 91 of 192 |
| 2d19942e | Any private cell could stay on a withdrawn channel, if the result listed it. | Too wide, and narrowed. Its own rules must leave it no other channel. | 0 and 1 of 1 |
| 4be3bc11 | An `incomplete` result could list `held` without a refutation. | Too wide, and narrowed at checkpoints. The rebuilt variant follows the interface. | 0 and 2 of 2 |
| b6dd98be | Any write may get the 409 "in force is lost" after a lost disk. | Too wide, and narrowed to `/revert`. Both 409s of a frozen agent are still accepted for the rest of the run. | |
| 2d19942e | Epochs that an agent missed during an upgrade may be 404. | **No promise, design or exclusion grants it.** It excuses 12 gaps of one history, and `docs/recovery.md` has it as a limit. Only the product can close it. | |
| 2d19942e | Whole terms may be 404, without an `unverified` listing. | Justified by R3. The checker does not require that those terms began cold. | |
| 2d19942e | `watch` may skip targets, and may end with waiting cells. | Justified: a skipped target is no claim (A2). No check asks whether a cell had to wait. | |
| 2d19942e | A pinned cell excuses a blocked change, and the load then relaxes the withdrawing document. | Justified by R6. The oracle skips an epoch with an unknown revision, and none of the six histories has such a change. | |
| 2d19942e | The load applies no file before the first session, defers offline members when it relaxes a frozen one, and confirms the registry in an upgrade. | Justified: a suspect store saves nothing, frozen neighbours can wait for each other, and the upgrade has that step. | |
| 2d19942e | The exemptions for 0.5.0 and for an agent that edits a replacement are deleted. | Stricter | |

### The other checkers

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter, or new checks | 2fd74956, a9198a79, 643e7aa3, 44d896ae, 6cd4e532, 426d5eb3, 80fe16b6, c0e5fc9e, 31f367a9 | 31f367a9 also reverts 00638651, which was too wide. |
| As strict | cef48267, 794d1628, e1139c7c, df90b93d, 5bc3d4bb | 5bc3d4bb requires a cycle where any deadlock was enough. |
| Looser, and justified by clearance | ffa4d8c3, d9e5553f, 2551224c, 5eb9ba67, 105773fc, fe5e5453, 557d5ec2 | Only ffa4d8c3 exempts a start, for E2 and for removed cells that a lost store forgets. The others exempt a cell that waits or goes off. In 30 seeds with faults, at most 6 of 152 final cells were exempt. |
| Looser, and justified by held saves | 5e7aecf4, 17a88431, 0d182b1f, 17583765, 7586ad8e, 0f642e0f, c03b0f77, a7a898ea | They follow the units of a save, and P12 for locks. The two gaps under [Held saves](#held-saves) remain, except that a later band plan no longer excuses a move. |
| Looser, and justified by recovery | 6baa4a9f, 05559dc4, 7daa0f44, ff982f5d | 6baa4a9f needs E2 and a later disk fault, and still compares the channels with the epoch. |
| Too wide, and narrowed | e021be71 | One deferral turned off the check of whole saves for the rest of the run: in 625 of 2,135 checks of 149 seeds, none of which had a split. It now exempts only removed constraints and changed cells. |

Three weaknesses remain.

- e021be71 also lowered a test's minimum of seeds with a held acceptance from 4 to 1, without a stated reason. Those 60 seeds have 3. The minimum is 4 again, over those seeds and 60 more.
- 6ade5ff6 corrects a false report of ba4251be. A third reader found it exact: an entry for a deferred member counts as held only if the result names it, which another check verifies.
- The check of progress follows every constraint and every late cell of an operator from a frozen or withdrawn cell, without asking whether their channels conflict.
- `testing/air` requires consent before a first start only for constraints in force. It lets a cell wait for a saved constraint, rule or acceptance, but does not require that.

## Third review

These verdicts are model-labelled, and by reading unless they say otherwise. A third language model wrote them. It wrote none of these changes, except those
under [The promise check, again](#the-promise-check-again), which [the fourth review](#fourth-review) covers.

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | ba4251be, 80fe16b6, e3f111ac, 50653c2d, 89875b54, b4ecef32 | |
| Stricter | 5464bac4, 33b55971, db273b88 | A chaos run without `--fault` also has a fault in its first night. |
| As strict | 095dd1f8, 5a37779e, fb99eb7c, 32831507, 2c875819, c1010472, ae4cb5e5, a3492dd5, 61f90acd, 0a0d04fb, 68750f42, a1745388, 37f2f95a | Most follow new signatures and messages. |
| As strict | 6ade5ff6 | It corrects one false report exactly. |
| As strict | 44f85e1b | One expected failure became a passing test, and a new one was added. |
| As strict | efae502d | The audit's new shortcut for dead ends and its new bound on distinct channels are sound. |
| As strict, with a doubt | 71bdabe3 | The checkers are unchanged. A pinned seed now starts with a batch, so it may miss the path on which it once failed. |
| Looser, and restored | dc80156f | It required half the original rate of held acceptances. e3f111ac restores the rate. |
| Looser, and justified | eb0c5537 | A lost disk may take the terms that no read showed in force. Terms that were read in force must survive. |
| Looser, and justified | 36779705, 853e99c4 | A cell with `current` is on the air, so it has no first start. By P6, a refuted member that lost its disk stays fixed. |
| Looser, and justified | `test_lost_consent`, one case | With the timing of batches, that case is the exclusion E2. |
| Looser, and justified | 60465837 | Without a link, an acceptor cannot learn that a constraint was removed. A held cell that never got an order stays on its `current`. |
| Looser, and justified | 8b30feab | A refuted member may be blocked if the oracle finds that only fixed channels keep its cell on a withdrawn channel. |
| Looser, and justified | 205977eb | A nogood may also assume the pin of a removed entry that has a duplicate. A pin blocks a change, and never refutes one. |
| Looser, and justified | 2b292039 | It applies `_is_superseded_by_freeze` to kept acceptances too. Such a replacement never comes into force, and it must still accept no new terms. |
| The same assertions, on a rarer path | 23970e20, a1745388 | Tests of members without a state call `keep_refuted_newcomers_out`, which turns off the variants of first revisions. |
| Looser in two cases | 23970e20 | The what-if probe is skipped if the client corrected its file. The check of progress believes a member's own `has_unknown_channels`. |
| Looser, with a gap | 1a3320ae | A cell on a deferred link may miss its target, which is the new rule. `testing/air` does not check the starts on such a link: only the promise check does. |
| Stricter, with less coverage | bb208fe2 | See below. |

The Spin model of bb208fe2 equals the model of the recovery design, apart from comments, and its 23 tests pass. It has more members, faults and properties
than the one that it replaces. It no longer models suspension, deferral, gaps in the log or the invalidation of links, although the product still has them.
Its variant `NO_REPORT_STAMP` was not run.

No new skip or expected failure remains in `tests/`. Two tests without faults are looser: the tolerance of the lanes' tuple weights rose from 30% to 50%, and
the test that frees the audit's logs waits 60 s.

### The promise check, again

| Verdict | Change |
| --- | --- |
| Narrows b6dd98be | A frozen agent's 409 is accepted only during its recovery. |
| Narrows 2d19942e | `is_enforced` needs a solution in an epoch between the event's own and its receipt. A whole term may be 404 only between cold starts. A 404 after an upgrade is reported as `KNOWN`. |
| Stricter | P13 with radios, mirrors, silent rollbacks, and that withdrawn consent moves no cell |
| Stricter | d680b7a3: an unsatisfiable deferred link anywhere had justified every refutation of its epoch. The kept histories of first nights pass without that gap. |
| Looser, in new runs only | Above 100 operators, the scan of the epochs bisects. |
| Looser, and the check was wrong | A report after a failed command may keep the epoch of the last successful one. A pending answer beside held acceptances names the revision in force. |
| The same | In an outage after a cold start, cells on unverified links are pinned. `refuted_count` may count a holder of acceptances. A first what-if is compared with the operator's own rules only. |
| The same | 609bb5ec: a refuted first revision at a cold start, two cold starts before a failover, a run that is repeated by groups, and a cell that was removed before its first epoch |
| Looser, by a stated limit | A 404 from a cold start until the member's report is `KNOWN`. |

## Fourth review

These verdicts are model-labelled. A fourth language model, which wrote none of these changes, read the commits to `scripts/promise_check` since 095dd1f8,
and the changes to tests after 2b292039. It changed no checker. For 8fe98fd3, which splits the check into modules, it compared the kinds of reports and read the
modules that later commits relax. It did not compare the moved code line by line.

### Exemptions that are too wide

Each violation below was written as a small synthetic history, and was not reported as a violation. A control without the exempting condition was reported.
93e54482 has since [narrowed all five](#repairs).

| Commit | Promise | Violation that passes | Condition that the exemption lacks |
| --- | --- | --- | --- |
| cd0b2aad | P13 | A cell starts on a channel that a neighbour's radio still uses, under a constraint in force. It needs a link in `unverified` and a saved, uncommitted removal of the constraint. The parent commit reports this history. | `is_dropped` should apply only to terms that never bound on a verified link. |
| aaa5a5dc | P8 | A change that fits stays blocked by an unrelated offline member, if it moves a cell that is shared with any neighbour in `unverified`. This holds for the whole term of a cold start. | The neighbour should be offline or frozen, and unreported since that cold start. A neighbour that only defers the link pins nothing. |
| af6f1b21 | P2 | A member answers 404 for all 402 epochs from a cold start to the end of the run, across a later failover. This is only `KNOWN`, also if the first epoch has no recorded kind. | The stated limit needs a vote or a verdict in flight, and ends with the answer to the report. The check requires neither. |
| 2eddc10a | P2 | After a failed command of epoch 9, `watch` tells the command to start the channel of epoch 3. 609bb5ec extends this to a run that is repeated by groups. | Only an event that starts no cell should keep an earlier epoch. |
| 4b0c37a9 | `is_enforced` | A false `is_enforced` passes if its `status_epoch` is later than every decided epoch. | An empty range of epochs should be reported. |

Three new histories of 6817062b, with the default size and length, were also checked without these exemptions. The exemptions hid no violation in them.
Two blocked changes needed aaa5a5dc, and both waited for an offline neighbour in `unverified`. One `KNOWN` gap had six epochs. The other three exemptions were not needed.

### Other verdicts

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | 8fe98fd3, 2423ff29, fc42a7af | They add P13, mirrors, a run in the suite and the check of withdrawn consent. The bisection above 100 operators applies only to new sizes. |
| Stricter | d680b7a3 | The oracle has fewer constraints, so it justifies fewer refutations and blocked changes. Only the report of an unrefuted contradiction is rarer, and rightly. A deferred conflict of the refuted member itself still justifies its refutation. |
| Stricter, apart from the row above | cd0b2aad | It ends the `KNOWN` exemption for starts on deferred links, and replaces the wider exemption of f75eaa4d. Any cause of waiting is now valid if it names a neighbour in `unverified`. |
| As strict | 3736a1bf, 49b0ee47, 873c998a, a5005232 | The default distribution of faults is unchanged. |
| Looser, and justified | 609bb5ec | `refuted_count` is inexact only while a refuted member has no answer. A radio is exempt only while it uses a channel that no document stated. A 404 may last from one cold start past a second one to a failover. |
| Looser, and justified | f75eaa4d | In the mode `manual`, a radio may be on its target without a listed claim. Starts are still checked for conflicts. |
| Looser, and justified | The rest of 2eddc10a and 4b0c37a9 | A pending answer beside held acceptances must still have the same channels. An event may repeat only the channel that its radio is on. |
| Looser, with a small gap | The rest of af6f1b21 | `refuted_count` may count any member with `held`, and not only a holder of acceptances. A what-if's own `held` is believed. |
| Looser, and justified | db6bb455 | Two cliques are strict expected failures again, because their counts disclosed private data. `docs/known-issues.md` lists both. One expected failure of privacy now passes. |
| Stricter | 532f4548 | It pins one more seed. |

The two `KNOWN` cases of the exclusion X3 are unchanged, and each needs a lost registry. The `KNOWN` 404 of an `outdated` agent was silent before 8fe98fd3.
It ends at the agent's first result, but no user document names an upgrade as a cause of a 404.

### A late `is_enforced`

One of the three new histories failed: `record --seed 2 --outage-s 12 --control-fault-fraction 0.6` reported `C6 is_enforced`. After an agent had returned from an
outage, its result became `solved`, and `watch` printed that. The command got no event for 19 s, and got `is_enforced` after 23 s. The version that
`watch` waits on did not cover the result. A true `is_enforced` could become outdated in the same way: for 30 s after a cold start. d5a80087 fixes both.

## Fifth review

These verdicts are model-labelled, and by reading. A fifth language model read the commits after aec78cf9 that change `tests/chaos`, `tests/simulator`,
`models`, `checkers`, `testing/air`, `testing/history` or the simulator. It wrote the changes under [Repairs](#repairs) and
[The reviewer's own changes](#the-reviewers-own-changes), so their verdicts are the author's.

### Repairs

| Earlier finding | Now |
| --- | --- |
| 99a331fd requires one cold epoch of a chaos run instead of two. | As strict. The other was the run's first solve, which 0a0d04fb made a first night. |
| The five exemptions that were too wide | Narrowed by 93e54482. `tests/test_promise_check_exemptions.py` has each violation. The check of a 404 after a cold start still cannot tell whether a vote was in flight. |
| `testing/air` did not check starts on deferred links (1a3320ae). | 9c05f0d5 checks them, and found a wrong start after an unconfirmed run (fixed in 5611b712). A late cell is exempt only if the revision in force shares it too. |
| The check of progress believed `has_unknown_channels` (23970e20). | A frozen member needs a disk fault, and no channels in the last epoch. |
| The test of hubs and towns was looser. | Restored, and then deleted with merged attempts (687ea95a). |

### Verdicts

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | 1c3d7c40, 932c7cc9 | The checkers define the three new rule forms by themselves. The simulator's instances do not draw them. |
| Stricter | 0a1b3053 | After a lost disk, only cells without a recorded channel may move onto an announced channel. |
| Stricter | 6cae9fd4 | Radio events without any decision passed unchecked, and are now undecided. |
| Stricter | 050c3a01, d89ab7f9 | They add the checks of the observation mode and of attribution. Documents without `observed` are judged as before. |
| As strict | 455d014b, 687ea95a, d8d43e28 | They follow new options and a new refusal. A seed number now draws other options. Pinned seeds ignore the removed options of merges, so they may miss the path on which they once failed. |
| As strict | efe99e63, c2ef6413 | The audit adds a nogood that an `offset` implies. |
| As strict | 12e49680, cd3445f7 | Refactorings had disarmed seeded bugs, and their tests failed. Each again causes the violation that its test expects. |
| Too wide, and narrowed | d3a6e773 | A deadline excused a stop outside the window if any earlier target of the cell was withdrawn. Since 5a2e6ab7 only the channels since its last confirmation count. |
| Stricter, with a gap | The rest of d3a6e773 | It adds the checks of announcements and deadlines. P3 counts the channels of an announcement as withdrawn even after its cancellation, as it does for an ended plan. Only the final state of a run must hold without them. |
| Looser, and justified | d89ab7f9 | In the observation mode, an agent may end a retuning that began before the mode. A swap would otherwise leave a cell off. |
| Looser, and justified | a6b7b163, d1a84f62 | Only with observed cells: a cell that stays observed may miss its target, and one that is off and was never confirmed may move. The result lists each conflict. |
| Less coverage | a6b7b163 | With radios, the observation mix no longer edits `current`. The simulated radio did not follow such an edit, so seed 31003992 reported a conflict. No seed has a radio that a person retunes in the mode. |

These tests outside those directories were looser.

| Commit | Change | Now |
| --- | --- | --- |
| 687ea95a | The test of a lost member's replacement beside blocked changes was deleted. | Restored by f9148daf |
| 687ea95a | On a busy CPU, a long change beside an undecidable one gets its first turn after 64 s instead of 30 s. | The product is slower there, and `docs/known-issues.md` says so. |
| 363c2de8 | The timeout for two linked towns rose from 30 s to 60 s. The test no longer requires one search for each town. | 493ce9a6 restores the timeout. |
| In `tests/search/test_regions.py` | A link without dead ends could see one lane value. It may now see each channel that the cell's candidate has had. | It follows [a new rule of the lanes](../decisions/bit-sliced-lanes.md). The reviewer did not measure the disclosure. |

### The reviewer's own changes

| Verdict | Commits | Note |
| --- | --- | --- |
| Stricter | 2e14f46c, 9fe2783f, 22a743d0 | The promise check has withdrawals by a deadline, the new rule forms and the observation mode. |
| Stricter | 2d6eda5a, cb44cc21 | Each corrects a false report about the order of two events, which had also hidden a member or a radio from P13. |
| Looser, and the check was wrong | 0b55bc53 | A member lost its disk between its vote and the commit. A neighbour may fit either of its two channels. The radios are still checked against the lost one. |
| The same | e3326090 | An acceptance in a refuted save comes into force alone, and may retune a neighbour that the what-if did not name. |
| The same | 8000e0b6 | Between two checkpoints, a confirmed refutation may outlast the band plan that caused it. |
| The same | e88e0bc2 | The 404s after a cold start may begin at a revocation. |

[Another reader](promise-check-review-0.7.0.md) has since narrowed 0b55bc53, e3326090, 8000e0b6 and one exemption of the observation mode (f930fe33).

### Reports that remain

The simulator reported five seeds with losses in which no wrong answer was found.

- It dates a change by its commit. A silent rollback to a backup from between the commit and its application, with a lost registry, is therefore not recognized as E2. The neighbour's result is `incomplete`.
- A deferred link that a frozen member blocks can be reported as never verified. The cause in the checker was not found.
- The check of nogoods lacks the older end of an unverified link, according to the author of the shared search. The reviewer did not trace this.
- The check of progress reports a cell that keeps its claim after an operator has retuned it without an order or a confirmation. The author of withdrawals traced this one.
