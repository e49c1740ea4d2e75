# Review of the fault tests, checkers and models of 0.4.0

This is a language model's review. It wrote none of the reviewed changes, and no person has read them. It covers every change since 12c98d1 to
`tests/chaos`, `tests/simulator`, `models`, `checkers` and the simulator, history and chaos packages, up to 66a2525.
[checker-exemptions.md](checker-exemptions.md) is the authors' list.

**Verdict.** The weakened tests of 0.3.0 are restored, and the checkers are stricter than they were. A pass still does not show P2, P6 and P12 as they
are worded: see "Granted by no promise".

## Method

- The checkers were read whole against the promises, and the rest as differences from 12c98d1.
- Each doubtful exemption was switched off alone, and the histories of loss seeds 710000 to 711999 were checked again (at 4ab62af). The counts below are
  the seeds that then fail. Ten seeds failed with every exemption on, and are left out.
- Bugs were seeded into the recovery code.
- The findings' steps were repeated on real processes, with variations.

## The weakened tests of 0.3.0

| Commit | Verdict |
| --- | --- |
| 8068018 | Replaced by a stricter check: each owner must fail alone. The sabotage has 3 s again. `test_promises_hold_under_faults` still accepts a run with an undecided refutation, as it did before. |
| dbdbe19 | Undone, argument for argument. The harness now waits for the cold solve, with a timeout. |
| 7fc41e4 | The skip is gone, and its seven seeds are pinned. A nogood is still vacuous if an epoch moved the assumed cell during the attempt. |
| 47b1a80 | Undone. `docs/protocol.md` has the promises' wording. |
| a04d718, 955b9a3, d992060 | Undone, or replaced by the narrower cases below. The timeout is 600 s for all seeds. |
| 5dd08c3 | Undone. Each switch must violate its own assertion. |

The eleven open seeds run in `make test`. With the same file of pinned faults, exactly those eleven fail on 12c98d1, and all 25 pass now. A fault is pinned
to a time and not to a protocol state, so the scripts in `tests/core` are the lasting tests of their causes.

No limit, timing, workload or seed of an old fault test was relaxed. These come close:

| Change | Verdict |
| --- | --- |
| The save after a what-if runs without message loss (8f47059). | Accepted. The comparison is exact for it, and was skipped on a lossy network. |
| `test_malformed_messages` runs until it has made five mutations (b07d6b9). | Accepted. It never runs fewer rounds than before. |
| A member that lost its disk with the registry waits 1 s in its test, and not 20 s (d48f812). | The product changed: it now commits after 4 s, as `incomplete`. The test is of this release. |
| `test_codebooks` gives a search 20 simulated seconds, and not 10 (3bc28b9). | Not a fault test, and not needed: it passes with 10. |
| The pinned seeds lose the search options that 3bc28b9 removed. | The eleven failed in recovery and verdicts. Seeds 420006497 and 420063728 failed in the spaces, and no longer start them early. |
| A new value of `Presence` changes what `misreport_presence` draws. | Four of the eleven have that fault (420061100, 420011337, 420058045, 420088713), and may now get other advice. |

## Commits

| Commits | Verdict |
| --- | --- |
| 71542f6, dff0300, 79adf4a, 4a8934f, bb87095, 8c681ac, c9976e5, 8f47059, 87d03de, 63defce, ae5288a, 45445e4, 130fc77, 85a8808, 59fa33e, 4b3debe, bb349b2, 0534c1f, bdcca7b, dc60af9, 91cb1cd, ad02c2c, 8d1a24b | Stricter. The last three answer this review, and the first two of those are its own patch. |
| f7f9aff, 59b221d, 0c9ebc5, 5c6b05e, 3e560b3, b190adf, bc5920b, bdffa1c, a31db9a, dbb71c8, 6625554, 0667956, 01510af, ac32944, e4c5d26, b67f520 | New checks or faults. |
| 94785b8, 2ba6e3b, faf8c22, aa20b41, 573e21f, d10ffdb, 7f06d0b, 653a5d1, e1d1d76, 7e4b994, 351555c, 2cb5220, d48f812, 79574f3, a9c82c2, 5f961d0, d99d53d, d2d69de, 3bc28b9, 8b964d2 and the other commits of the new search | They follow the product, or move code. |
| 4693199, 6d0184b, 609b1c7, b7320e7 | The refutation model has a stricter assertion. The switches that it lost guard code that is gone. |
| 77d7880, 143c278 | The recovery model has one link, and no eviction, deferral or silent rollback. Its assertion for the pin was off after any lost disk. It is now off only once the other end's disk and the registry are both lost (79574f3). |
| 2b97927, b280e33, eeea5e7, 4848fce, 2bf2ed0, f6a7f99, 5750dce, c0ab372, d1f55df, 81e3428, 519c876, 1b6845b, 2d0c11c, 6296a9f | Corrections of a checker that was wrong. |
| d7b8e4d, ddb3c8a, a9e7baa, 9190635, 8ab4943, 173a939, 07c8724, 69513b1, 9fecf0d, ccaeb64, c23d6d6, f753ca8, 7a2b9dc, 2d1a476, 4b5b45f, 7e76207, bee3caa, e7fd87f, 3e1e35d, a2c8a78 | Exemptions that P12 grants, because the result says so and is not `solved`. Some are wider than needed. |
| 279fcb3, f227f83, 57c252b, 258a04b, 81f1880 | Exemptions that P6 grants, with an oracle. f227f83 and 81f1880 asked about the whole cooperative, and now ask about one component. |
| 03248f3 | It hid a violation of P1: after one lost disk, an intact operator was `solved` on that member's channel, and the history passed. dae1758 closes that, with a test. The reviewer wrote dae1758, so this review does not cover it. |
| 5952d15, 6cfa41e | Skips, of a blocked revision's consent listing and of a nogood that cannot be decoded. Both are reverted (422cf30, 1b453e6). Their causes are not fixed, so those cases fail again. |
| ccd8ee9, 7f4683e, 3ff3352 | Wider premises for nogoods. Such a nogood can only block a change, and the oracle checks each blocked one. |
| fd8c965, 0a1ef3d, 8051030, a38de2a, d0b62b7, 8e61dec, 71fbc6a, 1222a55, 74637d6, 28fc23f, 636fc04, 3a6e11e, d74c491, 40a1a69, 73fbf64, 137c41e | Granted by no promise. |

## Granted by no promise

| Exemption | Promise | Seeds | Verdict |
| --- | --- | --- | --- |
| A silently rolled-back registry ignores the lost epochs' channels. | P12 | 4 | Real: an operator is `solved` on a neighbour's channel. A copied SQLite directory is detected. A snapshot of the machine is not, nor an etcd snapshot under a replica that did not lead. |
| It answers with epoch 0. | P2 | 5 | Real, in the same window. The result is `pending`, without channels. |
| An agent answers for an epoch that does not cover it (40a1a69). | P1, P2 | | Real, in the same window, after a delayed update. |
| Consent that was lost with the disk and the registry binds nothing. | P12 | | Real. The check uses the neighbour's present document, and the simulated client always supplies its whole file. See below. |
| A revision in force goes back after both losses. | P2 | 138 | No disk has the newer one. The condition was "any registry loss so far", and now ends once the registry has relearned the revision. |
| A lost member's earlier state blocks a change. | P6 | 1 | Real, until that member has a satisfiable document. |
| A member with an intact disk blocks changes, if its only commit was lost with the registry (137c41e). | P6 | | Real. P6 grants that only for lost rules. |
| The cooperative must remove unknown names. | P6 | | Real. The checker has the simulated cooperative do it, with `revoke --force`. |
| A full disk forgets a reported epoch. | none | | No value changes, so P2 holds as worded. It is the last form of "a reported epoch is not durable". |

## Granted, but wide

| Exemption | Seeds | Verdict |
| --- | --- | --- |
| Any conflict on a link that is listed as `unverified`. | 34 | P12 grants it only where protection "cannot be established". In no seed did a commit create a conflict between two intact disks, and the simulator now requires that. |
| After a lost registry, a link to any member without channels stays `unverified`. | 98 | Safe, but it lasts while that member is refuted, and makes a healthy neighbour `incomplete`. |
| A member leaves force. | 2 | P12 grants it: the member is told. The condition holds far more often than it is needed, and its clause for blind commits was needed by no seed. Since a2c8a78, one lost registry can do this to an intact disk that missed a commit. The oracle must confirm the contradiction. |

## Seeded bugs

| Bug | Loss seeds that fail |
| --- | --- |
| An offline neighbour pins no cell of an unverified link. | 20 of 700 |
| The leader confirms every link's digest. | 76 of 200 |
| The leader evicts the other member. | 1 of 200 |
| A restored store that holds the state in force is taken for lost. | 0 of 200. A lost disk excuses it, so only the script for a restored member catches this kind. |

After the new search was merged, one of fault seeds 720001 to 720500 failed. In 720090, two members have lost their disks. One is refuted, and it blocks the
other's replacement, which fits its channels (P6). 66bf10a fixes that, with a script. Loss seeds 720001 to 720500 passed.

## Real processes

Small forms of findings R1 to R4, R8, R9, R11, R14, L5, L8, W1 to W3 and W5 gave the expected results. So did an upgrade from 0.3.0 after SIGTERM and after
SIGKILL, with a refuted revision, an offline member and old backups. Every item of R, L and W has a regression test, except L7, which is a figure. That was checked by name, and not by running each on 12c98d1. Variations found these:

| Steps | Result | State |
| --- | --- | --- |
| Withdraw a channel after a backup, restore the registry, and let a member join. | It was `solved` on the withdrawn channel. The simulator never loses the band plan. | Fixed: each replica keeps a copy. |
| Withdraw a listed channel, lose the disk, and apply the own export. | It was refused. | Fixed. |
| b accepts a's constraint. Lose b's disk and the registry while a is offline. Apply b's file from before the acceptance. | b is `solved` on a's channel. | It now ends when a returns. No disk that is online names a, so the first answer stays wrong. |
| The same, but b withdrew its only acceptance while a was offline, and applies its latest export. | The acceptance returns. | Open. An empty `accepted` means the same as none, so this needs `apply --unshare`. |
| Restore the registry. Later, b shares a cell with a newcomer that has no document, and the newcomer then demands b's channel. | The newcomer gets the channel, and b is refuted. Without the restore, the newcomer is refuted. | Fixed in b6bb744, and repeated on real processes. |
| Accept a conflicting constraint while its declarer is offline. | The acceptor moves, against P9. | Open, by [choice](../decisions/protections.md). |
| Lose the registry while a neighbour is offline, then remove an own constraint on it. | Blocked until it returns, with every later edit. | Open, by design: the link is pinned. |

## Third review

Also by a language model, which wrote none of these changes. It read each difference against the promises.

| Commit | Verdict |
| --- | --- |
| 5e8d348, 3eb7e90 | Stricter. Each only removes an exemption or narrows its condition. |
| 5636429 | Stricter, except that the refutation oracle used the channels of hidden epochs again. That was wrong in both directions, and the second review restored the filter. |
| 0cb427a | The same seeds fail as before. It counts what an exemption had hidden. |
| 7ba2ec2 | Stricter in four checks. It also moved the removal of unknown names behind the what-if, so that no what-if had to be decided beside such a name. edb1b11 adds one after the removal. |
| 694037f | A new safeguard with its own switch. It made one of the hub's two votes global, so two ordinary votes were no longer searched. edb1b11 runs both bounds. |
| de31735 | Stricter: two assertions now hold in every state, and an empty registry is added. The pin's assertion is off for a deferred link, which P12 grants, and the new assertion forbids `solved` there. |
| 470744a | Looser. The spaces could let a follower decode 0.05 more than backtracking, where the test had allowed nothing. The means are equal, so the old test passed by its seeds. afe1e29 allows 0.03 over eight seeds instead of three, which is 2.4 standard errors. Accepted: `docs/privacy.md` claims no inequality, and gives both shares. The edit of `test_lanes.py` only fixes an option's value. |
| c51c76e, 26ad917, 33a00e9, c4176de, 93ecac5 | They follow renamed or retyped code. The seeded bugs must still give the same violations. |
| 1524a45 | As strict. `Cooperative` accepts later epochs only after a refuted first solve. `test_malformed_messages` now expects a new leader to keep the accepted proof of an attempt, where the second had replaced it. The launcher builds the lines of a contradictory scenario from the leader's verdict, so they are no longer agents' answers. |
| 6ac4d75, e434c83, f35dd15, fd27ec5, 4d2fb8a | New tests only. |
| 452beb6, b63c393, edb1b11, afe1e29, 5f9d351, e3b9b4a | Accepted by a second reader. With 452beb6, the chaos checker trusts the leader's log, but only to select among the documents that the reads allow. The six undecided runs (900000029, 031, 034, 035, 066 and 082) each ran once more at 26ad917, and all exit with 0. |

Three checks were wrong. The corrections have another reader than their authors.

| Loss seeds or run | The check | Why it was wrong | Now |
| --- | --- | --- | --- |
| 900015808, 719012633 | A suspension needed a contradiction at the time of an earlier epoch. | Both ends were locked on conflicting channels, one of them after that epoch. A lock holds at once. | The oracle also takes the locks up to the suspension. |
| 900024844, 2015000655 | A result counted as told once its agent had applied the epoch in memory. | The agent crashed 6 ms later, before the fsync for which every read waits, and the registry was lost. No client could have read it, and no cell moved. | Such a result is not told. The first version of this correction also excused a full disk, which answers without an fsync. That was the rejected 0e373da again, and is excluded. |
| Chaos 2000000130 | A later read bounded an operator's revision in force, unless its disk and the registry were both lost. | The registry alone can lose a commit that its agent has not applied. The logged revision was then not among the candidates, the oracle left that operator out, and it called 33 true refutations false. | No read after a lost registry bounds an earlier epoch. The same history passes, with every refutation confirmed. |

Later changes, each read by a model that did not write it:

| Commit | Verdict |
| --- | --- |
| 19eb86e | Stricter for P12: an unprotected channel after a silent rollback now fails its seed. Wider for P1 and P6: after any change of leader, a result may list a member that has not connected, a member without channels, or a name that is no member. P12 grants that, and no conflict is excused by it. It has a cost without any loss. Of 300 fault seeds, 55 had a change of leader and lost nothing. With every agent up, 13 of them still listed a member without channels, and 3 an unknown name. In 2, that name was the only reason for `incomplete`, until the cooperative removed it. |
| The same listing in chaos histories | The history checker had no such rule, and failed run 2000000032 wrongly. It now accepts the listing only until the member was read under that leader. A second reader accepted that. |
| 3ae7a74 | The recovery model gains a silent rollback and an assertion with three switches. A member that has not connected does not count as answering, which is true of its reads. |
| 40335a4 | The tests of merged attempts are rewritten for another design, with bounds of seconds where they had the merge timeout. Its new entry in `tuning.py` shifts the options of every seed. |
| 98fe8db, af1790c | They add seeds that once failed. Those keep their instance but not their faults, so they do not test the causes. |
| 56049ba | Stricter. A simulated crash now forgets the failed writes, as the real process does, so fewer reads count as those of a full disk. |
| c146c08 | Looser, with the product: a joint attempt gets a head start of 30 s, and a test of the turns at an overloaded agent allows 70, 140 and 200 s instead of 40, 110 and 62 s. That test is of this release. |
| The chaos run's wait for links | Longer, within the same limit, and accepted by a second reader. Run 2000000099 failed because a link was still unverified in the final nightly run, 6.5 s after one end had regained channels. The run had waited only for changes. It now gives links the same 120 s, and the check is unchanged. That this link would have been repaired is not shown: a retry in its backoff was only inferred. |
| Not made: the same wait for `operator/*` | Run 2000000139 failed in the same way, 6.4 s after the reporter had regained channels, and an agent offers its key every 10 s. A wait was written and accepted. That was a wrong guess: the delay was a regression of the product, which 5d9fa43 fixes and the wait would have hidden. |
| d2c5cfc | Two assertions on all changes' states now name the changes under test, because the test gained a refuted member. It also requires three more commits. |
| 3180fec | Stricter. More feeds are followed, and each is read once more at the end. |
| Not made: a wider `_can_regain_state` | The oracle does not take a member for lost if a rolled-back registry has a revision in force that its store lacks. Correcting that lets loss seed 2011005113 pass, but its blocked change is contradictory by itself and should be refuted. The seed keeps failing. |
| 9cc29be, 238dcc6, 3b9d1ab, a267e2a, 975a387, d389ed7 | They follow renamed code. |

## Fourth review

Each change was read by a language model that did not write it.

| Commit | Verdict |
| --- | --- |
| 2c2d346 | Stricter: a blocked change, deferred link or repair must have a solution without the lost members. That failed 5 of 270 loss seeds on the earlier product. Wider in one point, which the third review had left: a replaced disk without channels has lost its rules if it lacks the document of the registry's revision in force. Loss seed 3000063655 passes by that alone. Its change has no solution only because of the lost domain, which no product can know. |
| 359eef9 | Follows the product. The check behind `--faults` 3000082067 was right, and the note that it is stricter than P12 was wrong: the real agent answered the read whose own fsync failed. It now gives new channels only from its disk, so the recorder no longer takes them as told. A result that a read returned always counts. |
| bf1e7db | As strict. Three tests reach their races differently, with the same final assertions. |
| 8ab4bff | Stricter. A script now runs long enough to show the open case of a silent rollback, and is a strict expected failure. |
| 5066dee | The check was wrong. A transaction in flight committed a member 20 ms after its revocation, and P12 demanded that those channels stay protected (5400002294 of a harsher mix). Each epoch counts as revoked while that member is still stopped. |
| 27c7ffa | The oracle was wrong. It gave up after 2,000 of 7,200 combinations of saves without having solved the newest, which had no solution (loss seed 4000071718). The unbounded search agrees. |
| Not made: a wait for removed names | The check that no result lists a removed name judges the first quiet snapshot, and does not wait 600 s. That found a real stall (5100030850, fixed in 6663be2), so it stays. |

A later reader reproduced two cases that these checks had stopped reporting. Each now has a test. The final chaos runs preceded both corrections.

| Commit | Missed | Correction |
| --- | --- | --- |
| 2c2d346 | From nine blocked changes on, the bound on subsets left out the set of all. Nine P6 violations became undecided. | That set is always solved. |
| 5f86347 | After a lost registry, no later read bounded an epoch's revision. Without a recorded decision, that hid a P12 violation. | The bound is dropped only where a decision selects the revision. |

2c2d346 also let the agent itself say whether it had lost a document, after any earlier loss of its disk. The store's rows decide that again, except for a member that
still has no channels. Loss seed 3000089476 fails without that exception. **Nobody has confirmed it as strict:** it would hide an agent that wrongly prunes the document of an old disk.
The final 100,000 seeds ran with the wider rule.

### The regression tests on the faulty releases

Each test was run as first committed, on the source of the release that had the fault. An error in an import or in the set-up does not count.

| Findings | Result |
| --- | --- |
| R1 to R14 | Each has a test that fails at 12c98d1. |
| A4, A5, A6's revocation, A11, B4 to B6, D2 to D6, D8, D10 | Each has a test that fails at a9e4e19, most with aliases for modules that have moved. |
| A7, A9, A12, B1, B2 | Their tests need later interfaces, and fail just before the commit that added them. |
| A1 to A3, A6's epoch numbers, A8, A10, B3, D1, D7, D9 | **Not shown**: their tests need later interfaces. One test of A8 passes at a9e4e19. |

A12's stopped neighbours had no test, and now have one. The 150 tests of the coordinator, the relay and two chaos runs pass on etcd 3.5.30, the newest in Debian. 3.6 is untested.
