# The tests and checkers that changed for 0.6.0

Each change was read by a language model that did not write it. The corrections below are that model's, and had no further reader.

## Verdicts

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| cba5c1e | Yes. P12 asks the neighbour to list a deferred link. | Was too wide: a stranger's deferral excused a listing too. Both checkers now require that the listing member names the deferring one (`test_listing_checkers.py`). Three other tests fail without the fingerprint alone. |
| 5717c5a | Yes. A5 refuses a patch after lost revisions. | The same assertions. |
| 625ad8d | Yes | Stricter. The dropped exemption of the history check needed a full disk and a lost registry in one run, which no fault plan of `make test` has. |
| 547fe75 | No check changed. | The seeded bug needs both safeguards removed. No test of `tests/core` fails without `find_failing_alone` alone. |
| 82cd14d | Yes. P11 lists what binds. | As strict: still an exact comparison. |
| c041f0b, 28b9b32 | Yes. Any accepted terms bound. | Stricter with intact disks. After a lost disk it took a constraint's history from the agent, so it followed an agent that forgot or revived terms. `regained_terms.py` now checks that history against the saves and epochs, and finds a seeded bug of each kind. After a lost registry too, it is only required that the terms were once submitted. |
| adf83cb | Yes | Stricter: it also asserts that undeclared terms do not bind. |
| d081558 | It was incomplete. | Stricter, and independent of the agent. |
| ecda19f | Yes. By C1 and C3, exit code 4 is a saved change. | As strict. |
| e47069e | Yes, once a build supports two levels. | As strict. |
| 0876090 | No, but its work was unbounded. | No unsound step was found. By reading, each added clause follows from its entry, and both halves of a split are checked. A new test reuses one checker for steps with different entries, under both solvers. With 3,000 seeds, its 24,000 verdicts and cores agreed with an enumeration. The changes of `counting_step.py` were only read. |
| c261d07 | It adds an inference to the audit. | Sound by reading: only the last goal assumes a usage bound, and the goals that justify it do not. |
| 1f2cd9d | Yes. `leave` with a replaced key reported success. | Stricter. |
| 0bd4eb4 (`wire_audit.py`) | No check changed. | `LinkReport` holds operator names and digests under a link's key, which V4 allows. |
| 216e475, 43e91a5, 93204e4, e77c883 and the test doubles | No assertion was removed. | Stricter, or the same. |

## Later changes

These verdicts are by reading, by another model that wrote none of the changes.

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| 2fcab60 | Yes. P12 requires the listing that it rejected. | As strict. The member must name the neighbour, and that neighbour must defer it and be refuted or blocked. The leader's decision confirms the deferral where one was recorded. |
| 9d9682b | Yes. A private rule is no consent, and no neighbour can return it. | As strict. Every constraint between the two operators is still checked, and only the check of lost consent leaves out rules. |
| baac329 | Yes. By A11, `/healthz` is 503 before the first session. | As strict on stalls and on a lost session. The monitor alone no longer requires a first session, and leaves that to the test's requests. |

A model read 1cd33a1, 90b01d0, dd4a317, c8cdcd7 and 59907fa as strict. 1cd33a1 skips lost registries and deferred links, and c8cdcd7 still excuses K23.

That model found 03161ee not independent: the recorder read the revision in force, and whether a later one is refuted, from the agent's header.
`Recorder._record_verdict` now takes only the number of the applied epoch from the agent, and the verdict from its own record of the registry's writes.
In 102 seeds the two agreed after all but 6 of 77,161 steps of agents with intact disks. In those 6 the agent had not reported to a recovering registry yet.
`tests/core/test_undone_removal.py::test_checker_does_not_follow_a_wrong_header` fails with the old recorder.

## Changes after 71e99f5

Another model, which wrote none of them, read these. The next section reviews its corrections. A verdict is by reading, unless it names a run.

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| a7888b9 | Yes. It demanded terms that no disk or file holds. | Was too wide: the declarer's `unverified` alone excused an epoch. Now neither end may tell its client that the link holds. That list is part of the answer that P12 promises. A seeded bug with both disks lost is found. |
| 218ca85 | No | Was weaker: it changed the 40 seeds' faults, and ran no checker in seven. The 40 are restored. Double losses are 40 more, all checked, of which six are expected failures. |
| ed88f35 | Yes. The old disk is now detected. | The same assertions, on links of 0.5.0. With today's links, the main scenario reported the lost revision and passed the checkers. |
| b3be8f8 | Yes. No promise needs the repeats. | Exact, and stricter on disclosure. |
| 47c37c9 | Too wide | Stricter and independent. It still excuses the expected failure in `test_restored_rules.py`, and any withdrawn channel after a lost registry. |
| c591c82 | Yes. It counted the recorder's memory. | The same bound, and all changes must commit. It is narrower: it holds only under a memory limit, which the test installs in the runner's place. |
| ff044b1 | Yes. It read the agent's header. | Independent, except for the applied epoch's number. |
| c51f196 | Incomplete | It follows the documented rule, from its own records. `test_terms_model.py` is a second model. |
| a762e4e | Yes. Its input is now refused as ambiguous. | As strict: `k1` keeps its direction under a new distance. |
| b9c09fb | Yes. V10 and P8 let the acceptor move for an offline declarer. | Exact. |
| 56a0c87, 1422d0f | Yes. A new cooperative starts at the highest level. | As strict. |
| a0417cf, c195e77, 0c164ad, ab83d20, 94bd204, 00f8226, 533d8d7, eb0adcf | Incomplete | Stricter. The short polls that a0417cf lengthened belonged to expected failures. |
| 33d63e8, 549db77, a39774b, 7bd61c0, 2dbc3b0, 51175b1, a82ea4e, 523b085, 6dabd25, f233921, f188d5e, c29a18b | No assertion was lost. | Ports, drivers, and moved or added tests. |
| 1826041, a43a0c9, 717c3ed, fc73c53, ec936d0, 1d8cab2, f8f3892, 0de7f44, and 62eebbc with 3bc8fd6 | No | Expected failures became ordinary tests. |
| 43e91a5 | It restores two checks. | The limits are the original ones. The backlog test fails without the runner's deadline. It allows 30 real seconds, where the deleted test allowed 2.4 simulated ones. |
| 1cd33a1 | | It skipped every revision saved before a lost registry, and missed a seeded bug there. Now it skips only until both ends have verified the link. Without any skip, 13 of about 600 seeds failed, which were not traced. Deferred epochs are bridged, and not excused: the epochs around them are compared. |

`history_checker.py` let a loss excuse earlier events, or other members': a 401, a decreasing revision, skipped revision numbers, a 412, and a constraint on a member without a state.
Each now needs an earlier loss of that store, or for the last three of the registry. A 404 after a full disk is known only if the agent also restarted. One run with seven losses passed.
Any loss still turns off its checks of gaps (A7) and of listed retunings (C9) for the whole run, and it ignores `undecided` what-ifs.

## Review of those corrections

A further model, which wrote none of them, read these. Its own corrections had no further reader.

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| 72f2bf0 | No. P12 requires the acceptor's result to name the unprotected declarer. | Was weaker, and is reverted. Seed 696 shows [an open bug](../bugs/consent/link-verified-before-returned-acceptance.md). So does seed 375, which failed both versions at 05ec561. |
| 8aaea74 | Yes. It ran no checker after an ambiguous loss. | Stricter. The six expected failures tolerate only revived terms, but of any epoch. |
| c0127dc | Incomplete | It only adds scenarios. Their failures at the recorded commits were not repeated. |
| 991d6e8 | New | Independent in its verdict. Its client builds the expected document with the product's `keep_consent`, and any decision that was once submitted may return, so it misses a revived withdrawal. |
| 286034b | Too wide | Stricter. The agents' `unverified` lists only narrow the exemptions. Lost consent is checked only for an operator's last loss. |
| bfd5b6a | Too wide | Stricter: each new exemption implies the old one. |
| c29a18b | No check changed. | It parses a new row prefix, and records every derivation as before. |
| cf9adfe, ea99a39, c68d35d, c84909a, ab5a176, cb1373d, 7cc55d2, 55e3658, ab171dd | No assertion changed. | Added tests. |
| b64db9c | No | Was weaker: it dropped the check that the terms bind, and changed the driver and timing of a failing case. The check is restored, and that case is an expected failure. |
| 41c9cce | No | Two cases that had failed since cb1373d became strict expected failures. |
| 55eca25 | The message changed. | As strict. |
| 39f4ea3 | No check changed. | The load no longer raises on an empty document. |

## Review of the last changes

One more model, which wrote none of them, read these, and ran each expected failure without its mark. Its own corrections had no further reader.

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| 9d2a027 | No | Seed 26 became an expected failure, for the stated reason. It read only the seed's first violation, and the seed had no other. |
| 62ae234 | Too wide | As strict as before 72f2bf0. Both seeds failed for the stated reason, and any other violation fails the test. |
| a9b7f9d | New | It ignored the seed's other violations, and its failure was [the checker's](../bugs/recovery/repeated-losses-forget-terms.md). The seed must now pass all checks. |
| b20be54 | Too weak | Stricter. All three expected failures failed because the removed distance returned. |
| c0f5509, 533d8d7 | No | Stricter: `!= "unsatisfiable"` became exact states, with and without a failover. The driver passes the band plan as the replica does. |
| 881f07e | No check changed. | The seeded bug is still found. |
| 549db77 | No check changed. | The driver keeps results across a failed write as the runner does. A test on the real runner covers that too. |
| 55eca25 | The message changed. | As strict. Each of its two preview tests fails without its own half of the fix. The expected failure failed only after the restart. |
| b64db9c | | `test_channel_that_is_removed_after_the_loss_shows_no_lost_revision` fails in both cases without `is_channel_removed`. |
| 991d6e8 | It missed a revived withdrawal. | An acceptance whose withdrawal was in force at the loss may no longer bind again. Seeds 1 to 599 pass that check. Seed 35 fails it if an old disk's `accepted` is kept. |
| a7888b9 | Too wide | Two losses at any earlier time sufficed. Both must now follow the last epoch in which both ends claimed the link. It still reads the results' `unverified`, which is the statement that P12 is about. |

## Changes after 0d77ed6

One more model, which wrote none of them, read these, up to 8099c75. It ran each new expected failure without its mark, and each failed on the behaviour that its reason names.
Its own corrections (3753c90, 7e822f5, bca53ef, 4717b15 and 07a026b) had no further reader.

| Commit | Was the old check wrong? | The new check |
| --- | --- | --- |
| 0aaccef | Too wide | Stricter. Seed 35 and the check of withdrawn acceptances are new. |
| f7de663 | Yes. An epoch without any answer claims no link. | Wider only for such epochs, and those around them are still compared. Seed 914000111 must pass all checks. It now passes the old check too, so no test needs the change. |
| 89715a3 | Yes. P12 requires that listing. | It excuses only a listing, never a wrong answer. Was too wide: a revision from before the restored one excused it too, which 4717b15 ends. The check of real histories still counts revisions that were never in force. |
| 1b337b2 | Yes, as above | Was too wide: any revision from before the consent excused it. 4717b15 ends that too. In 1,500 new loss seeds, half with files without consent, the narrower check excused the same ten. |
| f264514 | Yes. Terms that no save removed are not revived. | Wider only while the link was never verified at the old revision. The four tests of seeded bugs still find them. |
| cc1ec64, 6c2bf84 | New | Only stricter. It reads the agent's counters, which both assignments of a lost revision increment, and the simulator's own record of disks. An operator with any lost disk is exempt for the whole run. Its seeded bug is found. |
| 4975574 | Yes. The rollback test saved the latest document, so no consent was missing. The suspension tests need links that show no old disk. | The same assertions. e12f539 tests the verified links of 0.5.0. The replaced case is a test again, and its consent binds. |
| 481dda2 | No | Was weaker: it replaced two cases, and one lost its restart. Both pass, and are restored beside the new ones. |
| aa96a2e | No | Two cases became expected failures, a cost in availability that the README lists. |
| fc2b16d | Yes. Since 91e93ec, the first read sets that bit without a what-if. | The same assertion, on every message of the what-if. It fails on an empty record. |
| 4e6feef | Yes. The replica's copy now returns the level. | The same assertion. `test_lost_policy.py` covers the copy. |
| 9f46abb | Yes. It raced with the guard of V11. | The same assertions on revision numbers. |
| 8dc8eea | Yes. It tested a refusal that is undone. | One case is deleted. No promise needs it, and both files of the authority are still covered. |
| c988699 | Yes. Its agent had no wall clock. | It fails without the fix. |
| b5c86e1 | No check changed. | The driver stores a count at once, so the test that lost its mark said nothing of the runner. `test_delayed_frames.py` now does. The simulator does not fail that write on a full disk. |
| f782f49, 9ec8245, b8fbf5a | No | The driver follows the runner and the replica. Each former expected failure passes with its old steps, and its harder variant is an expected failure. |
| a26edaf, 486a7e6, 5dc0c20, 29ed6f1, 2aa2482, c90deac, b0323d1, deffcfe, e12f539, faf658a, 4746fb6, adf66c8, c6375a2 | No | Stricter: marks are removed, and assertions or cases added. e12f539 also narrows the reason of one mark. |
| bf59562 | Yes. P12 also requires the listing if only the registry lost the commit. | Wider only for a listing, and only if the revision in force is older than that commit, lacks its entries, and waits for a refuted or blocked one. |
| bbbc45a | Yes. 4717b15 assumed the order of the saves, but got that of the epochs, and failed loss seed 90. | It restores what 4717b15 meant. It sorts by revision number, which differs from the saves' order only where numbers repeat after a lost disk and registry. |
| a4fba20 | Yes. Its wrapper took no keyword arguments. | As strict. It also audits the content of a sealed recovery key. |
| 7eb8062 | No | `Rules for the 3,500 MHz band` is now tested under a plan with that band. Under the plan of 410 MHz it was read, and is now refused. |
| 0d004c0, 3bd6a8c, 67c05b1, 0a29c72, 7e42543, d93f2d0, 6ea43a6, 66dae9f | New | Expected failures, for the stated reasons. One of d93f2d0 is a false report of the checker. |
| 2ea92a8, d7c4f58 | No check changed. | Only helper functions changed. |

Their one "V11 unconfirmed resharing after a loss" was [a false report](../bugs/checkers/history-check-reports-a-kept-acceptance.md). Two other reports were open then:

- With files without consent, 11 of 750 seeds ended with "does not answer". Six of them still did at 07a026b, each on a replacement that stops once, which that test's client does not repeat.
- In seed 12400006497 of those, an old disk returned an acceptance that was withdrawn while its link was deferred. That is [an open bug](../bugs/recovery/deferred-withdrawal-returns-from-old-disk.md).

## Checks that had been loosened before 0.5.0

| Commits | Now | Result |
| --- | --- | --- |
| b190adf | All 14 cliques are counted again. | Six get no verdict in 30 simulated seconds, and are expected failures. |
| 7d4b1bc | The audit test needs 500 nogoods again. | Its 80 cycles gave 278, so it runs those and 160 more. |
| 8f47059 | Message loss returns after the one save. | No failure. |
| 2c2d346, 4406ac5 | The store's rows alone say whether a document is lost. | No failure. The oracle still takes a restored member on a withdrawn channel for lost, which `test_restored_rules.py` shows as an expected failure. P6 allows `blocked` where only the lost list refutes a change. |
| 19eb86e, 0d328e2 | In the simulator, a failover excuses a listed non-member only after the member's own restart or save (O15). | No failure. The rest is the expected failure in `test_handover.py`, and both checkers still excuse it. The harness revokes names only after it has judged snapshots that have them. |
| bdffa1c | `test_partial_files.py` replaces disks from files without consent, and judges by the lost documents. | It passes, and fails if consent is not regained. `test_partial_file_seeds.py` does so under the loss mix, and finds the same seeded bug. Seeds 375 and 696 are [expected failures](../bugs/consent/link-verified-before-returned-acceptance.md). Consent that an unmarked old disk drops is no longer excused: 1,200 seeds passed without that exemption. |
| 470744a, afe1e29 | A follower decodes no more than under backtracking, without slack. | It passes narrowly: 0.698 against 0.703. |
| a622f43, 6a2f8be | The disclosure benchmark has no waiver. | It exits with 1: `private-sites` shows 92% against 89%, and `private-tables` 93% against 86%. The latter is an expected failure. |
| 3bc28b9 | A lane item may show one new channel again. | One shows two, which is an expected failure. The test of the spaces before their fallback was not restored, because that delay no longer exists. |
| 98fe8db | `timed_seeds.jsonl` holds the faults and options of 21 of the 28, recorded at commits where they fail. Two more have no faults. | They pass. No failing commit was found for 900079547, 2002000373, 2003000498, 2023002212 and 4000000317, among some 30 that were tried. |

"No failure" is from 300 loss seeds and 200 fault seeds with these checkers. A draft of `regained_terms.py` failed loss seeds 9700001311 and 9700001543
of another 3,000 seeds, because it confused equal revisions of two disks. Both are among the 300.

The reviewer's own 3753c90, 7e822f5, bca53ef, 4717b15, 07a026b and cfba6b9 were read by another model, which ran no tests and found none weaker.

## A second reading of three commits

Another model, which wrote none of them, read these.

| Commit | Does it weaken a check? | Why |
| --- | --- | --- |
| 0d1aa5f | No | It changes no checker and no assertion. It adds a test of both outcomes, and a seed that must pass every check. |
| 468581c | No | It only adds tests and a script. Its new limit on earlier terms has a test of the bound. |
| c4cc176 | No | Its two seeds were in no test before. Their expected failures read only each seed's first violation, so a later one would be hidden while the first remains. |

That model's own changes to checkers were b08019e, d3c63a2, c9a8c0b, 05e9ae1 (which reverts f7de663) and 47beec2.

## The commits after e5274c6c

The reviewer, a model, wrote none of these. Its own five corrections, named in the table, had no further reader.

| Commit | Verdict | Why |
| --- | --- | --- |
| 23996991 | Looser, justified | By P12 a revocation ends the protection, and the recorder lost one. A neighbour that claims the channel of the readmitted member after a lost registry is still reported. |
| 3f59af44 | Equal | One seed must now pass. The other became a scripted expected failure, and the checker still reports the seed. |
| dc70d1ea, 2f6c8d47, ebe764b7, 813cf779 | Stricter | Expected failures must now pass, with the same assertions and more cases. |
| b08019e2 | Looser, justified | The old check counted terms against an epoch before their revision had them. Terms that it had before the loss, that were removed, or that never were in force are still reported. |
| d3c63a2f | Looser, narrowed | The checker is unchanged, but a disk loss waited up to 30 s for an agent that was cut off or behind. The scan now ends when a store that has answered returns no further epoch. |
| c9a8c0bf | Looser, justified | V12 keeps the backup's entries. An acceptance that the file states, that comes into force, or that the agent does not remove is still reported. |
| 81dba40b, 7277e855, 5ae2ad40, 13fa8514 | Equal | In existing files they only add cases, and change imports and docstrings. |
| 48eea40b | Stricter | Four cases must now pass with the members' names, and remain expected failures without. Its seeds ran without faults until d3ef1b66. |
| 05e9ae11 | Stricter | It removes an exemption. |
| 47beec27 | Looser, justified | P11 and P12 hold while the link is `unverified` and neither cell moves. Terms that do not return, and a cell that moves first, are still reported. |
| d3ef1b66 | Stricter | The seeds run with their faults. The two that then failed became expected failures for that one report. |
| 03911a5b | Equal | `tests/product/backend.py` has the server option of `Host`. The gzip test also passed without that option in `Host`, so `test_real_agent_saves_a_gzip_body_only_if_it_is_complete` was added, which does not. |
| 13fa8514, the script of the readmitted member | Equal | Only its wait for a session changed. It reproduces the bug at the parent commit, and neither in the control nor after the fix. |
| c5a129cd | Looser, narrowed | It accepted any exit code of `revert --wait`. That was 0 in 120 runs on a contended core, and is required again. The new wait and assertion stay, and the test fails without the fix of `completion.py`. |
| 9bc054fd, 0aa8dda9 | Stricter | The model expects no revived terms, and all its seeds must pass. The dropped seed 14300001702 now passes by timing, and a scripted expected failure replaces it. |
| c3b1303d | Looser, narrowed | It dropped seed 15100002918, which still fails. Four scripted expected failures show that bug. The seed is back in a test that gives the leaders the names, and in `docs/testing.md`. |
| f364fa8c | Looser, justified | By P4 a withdrawal that a client saved before the loss may come into force after it. The same history without the request, and a replacement that drops the acceptance, are still reported. It does not compare the request's content. |
| 31f5576b | Looser, justified | The fixtures get a new authority, so their registries were another cooperative's. No test then read the deleted row, which `test_released_registry_names_the_cooperative_of_its_stores` now does. A real coordinator of 0.5.0 upgraded before, during and after a rotation. |
| ea7afd92 | Equal | The saved addresses are still compared exactly, with the earlier ones kept. |
| a8873010, e7deb6a9, c9d535b3, c7dd9617, ccbab64e | Equal | They only add tests. None adds a wire or registry field: `Header.undated_accepted` stays in the agent's store. |
| 612d4df0 | Looser, justified | It extends b08019e2 to a rolled-back registry that names the earlier revision again. With that rollback, terms that were removed or never in force are still reported. |
| 67338e5d, 448ec2cd | Equal | They only add tests, and no wire or registry field. |

| Commit | New field | What it discloses |
| --- | --- | --- |
| 48eea40b | `ReportAnswer.unreported`, `MemberRecord.recovered_epoch` | No cell, channel or constraint, so P5 and P7 hold. `docs/privacy.md` omitted that each name has an epoch, which can be the last in which that member changed its revision or retuned. It now says so. |
| 7277e855 | `Publication.revisions`, `revisions.json` | A number, a random identifier and an epoch for each member, which the leader had already. They reach only the replicas, in a file that only its owner can read. |
| 0aa8dda9 | `Sync.unbound_peers`, `ReportAnswer.unbound_peers` | The coordinator learns on which links no constraint binds although the neighbour accepts some terms, as `docs/privacy.md` says. Only the sender gets the list back. |
