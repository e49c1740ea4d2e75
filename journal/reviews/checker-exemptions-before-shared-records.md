# What the checkers excused before shared records

Status: replaced by [the current list](checker-exemptions.md).

## Problem

In 0.3.0, seven commits made a failing fault test pass by changing the test. Each change had a plausible comment, and together they hid
false refutations, unchecked nogoods and stranded changes. Nobody had a list of what the checkers skipped. This file is that list. A new
exemption needs a row here, a commit of its own, and a reader who did not write it.

The checkers were rewritten from the promises by a reader who wrote none of the recovery code, and before that code existed. On 0.3.0's
recovery, they failed 14 of 400 seeds of `--faults`, all of which had passed, and 59 of 200 seeds of the new loss mix.

## The weakened tests

| Commit | It did | Now |
| --- | --- | --- |
| 8068018 | Confirmed a refutation together with unread refuted revisions, and solved nothing above 2,000 operators. | Each refuted revision must fail alone against those in force, at any size. A test has the neighbour with the typo. |
| | Assumed that changes from before the history were in force, and gave a sabotage 7 s instead of 3. | Both undone. The sabotage was caught in 5 of 5 runs. |
| dbdbe19 | Gave the cold solve test 10 s and a quarter of the faults. | Undone. The harness waited for a nightly run, and now waits for the cold solve. 5 of 5 runs pass. |
| 7fc41e4, a04d718 | Skipped nogoods with an offline premise after any lost disk, reset or registry. | All are checked, against the channels that the participants' links held. Three narrow cases remain, below. |
| a04d718 | Ignored every read from before a lost registry. | Only reads of epochs that an unrevealed rollback lost are ignored. |
| | Let a save spare the neighbour that its what-if retuned. | Exact again. That one save runs without message loss, because a peer timeout rightly changes who moves. |
| 955b9a3 | Skipped the relations of a refuted member that had lost its disk. | They are checked with the channels of its last committed vote, as are those of members that never answer. |
| d992060 | Gave throttled seeds 1,800 s. Excused an owner beside a forgotten member. | 600 s for all. The excuse is gone, with that for an owner that lost its document. |
| 5dd08c3 | Let any assertion satisfy a safeguard's test. | Each switch names one assertion, and the others are disabled for its run. Every assertion needs a switch. |

Also removed, because no promise grants them:

- A repeated audit could fail after any lost disk, and the explanations were then dropped.
- Any change that named a refuted member with lost links could stay pending.
- After a lost registry, a history allowed `in_force` channels that the epoch lacked, and wrong `unbound` lists beside them.
- Any refuted revision excused any unverified link at the end of a chaos run.
- A disk that was lost before an epoch was reported excused a 404 for it.
- `operator/*` was accepted for every refuted neighbour, for ever.
- The simulated client saved a replacement again whenever the agent asked. It now stops at the first acknowledgement on that disk.

## Exemptions that a promise grants

| Exemption | Checker | Grant |
| --- | --- | --- |
| A change stays blocked. It must name a member that lost its rules, directly or through other blocked changes, and no set of pending revisions with it may fit that member's fixed channels. One such set must have a solution once the lost members and the constraints with them are left out. | Both | P6. A lost member's next document can have any channels, rules and consent. |
| The deferred links of a revision in force, or the repair of a link, stay blocked. The same oracle must confirm it. | Simulator | P6 |
| A member with a replaced disk answers without `in_force`, until a later revision is in force. | Both | P6: nobody else holds its private cells. |
| A constraint is violated, if every end that answers lists the other as `unverified`, or the declarer lists it as `unbound` or `excluded`. That needs a lost registry or a lost disk. | Both | P12: the result says so and is not `solved`. |
| `unbound` and `excluded` are inexact towards an unverified neighbour. | Both | P12 |
| A link stays unverified while one end has lost its channels, or towards a name that has not reported since a lost registry. | Both | P12 |
| After any change of leader, a result lists a member as unverified until that member has shown this leader its state. A history takes a read of that member, 2 s earlier, as the proof. Without the leaders' log, it takes any gap in the epochs that were read for a change of leader. | Both | P12: that change may have been a silent rollback. The listing excuses no violated constraint. |
| A revision is in force without its links to members that it names for the first time. Its result must list them, and no bound constraint may be dropped that way, unless its disk was lost. | Both | P8, P12 |
| A lock ends with a later save that lacks it, or with its disk. | Both | P12 speaks of acknowledged locks. P4 does not cover a lost disk. |
| A lock on an old disk's channel does not hold, if another channel is in force. | Simulator | P12 speaks of a lock on a channel in force. |
| A registry transaction that began before a band plan was published, at most 50 ms earlier, moves a cell onto a withdrawn channel. | Simulator | It is ordered before the publication. |
| A revoked member's channels are not protected. | Simulator | P12 |
| A revision that was not in force, and the results of past epochs, vanish with a disk. | Both | P4 covers crashes, power loss and restarts. |
| A refutation rests on a lock or a band plan that was lifted since. Once all agents are up, it must hold on the present ones. | Both | P3: "does not stay refuted". |
| An agent saves a revision by itself, to move off a withdrawn channel. | Simulator | The band plan's interface. |
| Two operators have no link, if one only declines the other's constraints. | Both | Nothing is bound between them. |
| A what-if that `fits` need not cover a constraint that it lists in `requests`. | Simulator | The what-if's interface. |
| A commit is not protected if it never reached its agent's disk and the registry then lost it. No read may have returned it. | Simulator | P12 covers channels that an operator was told. An agent gives new channels only after their fsync, also with a full disk. |
| An epoch suspends an unverified link of a revision in force. The oracle must find a contradiction, with the locks and band plans up to that epoch. | Simulator | P12: the result says so, and a lock holds at once. |

## Exemptions that no promise grants

Each is a limit of the product. In all but the last three, no surviving disk holds the missing fact.

| Exemption | Checker | Reason |
| --- | --- | --- |
| Until a member that applied a lost epoch connects, a silently rolled-back registry judges a refutation without that epoch's channels and saves. A backup from such a window lacks those epochs too. | Simulator | Nothing distinguishes it from a new leader. P3 is about the revisions of the verdict, and no such refutation may stay. Since 19eb86e, P12 has no exemption in this window. |
| A refuted member has no channels for a revision in force from before a lost registry. | Simulator | The registry may have forgotten its revocation or reset. P12's check covers channels that it was told. |
| A revision number restarts, or an earlier state counts as held, after both an operator's disk and the registry were lost. | Both | Those are the only two copies. |
| A replacement that an old disk acknowledged, or a patch of it, gets a higher number later. | Both | The agent learns of the lost numbers from the registry. The document must stay the same. |
| After a lost registry or any change of leader, a link stays unverified towards any member without channels. | Simulator | An old disk from before the first commit looks like that of a new member. |
| An unverified link blocks a change with the earlier state of a lost member that it holds. | Simulator | The updates of that link were lost too. |
| An old disk counts as lost rules, if the registry forgot its revision or its revocation, if it lacks the document of the revision that the registry has in force, if it held a withdrawn channel that neither its list nor its neighbours' intact links show, or if the revisions in force of its component contradict each other. | Simulator | Nothing shows that its document was in force, or no channels satisfy it. The oracle still has to confirm each blocked change. |
| After a lost registry or any change of leader, the cooperative removes unknown names, after all other checks. Until then a result may list such a name. After a lost registry, a what-if may be undecided on it, so a second one follows. | Simulator | An unknown name cannot be told from an offline member. |
| `operator/*` stands for nothing beside a declared constraint, while the two ends share no key. Once all are online, that needs an end that has lost its channels. | Both | The terms cannot be sealed. It errs towards `incomplete`. |
| An agent whose last write failed may forget an epoch that it reported, if the registry then loses it too. | Both | It keeps answering with a full disk. Its channels are still checked. |
| A what-if is undecided on a lossy network, or if the neighbour's stored budget is really exceeded. | Simulator | What-ifs have a timeout and a privacy budget. |

## Second review

A reader who wrote none of them judged each exemption. It is removed if a product could keep the promise, also by answering conservatively. It stays,
narrowed, if no product could, or if nothing promises what the check demanded.

| Commits | Verdict | Reason |
| --- | --- | --- |
| 40a1a69, 8051030, 8e61dec, d0b62b7 | Removed | A leader can start above all earlier epochs, and now does. A test cluster that goes back to its first solve still refutes every member, and fails (801007285). |
| 137c41e | Removed | An intact disk has its rules and its vote. |
| a38de2a, a2c8a78 | Removed | Both states can stay in force, with the link suspended. |
| d74c491 | Removed | A member can defer an unknown name. |
| fd8c965 | A miss of P12, counted | A new leader could call every link to a member that has not synced `unverified`. That was not built: every failover would be a recovery, and make the neighbours of offline members `incomplete`. 21 of about 8,000 loss seeds had an unprotected channel. 19eb86e later removed this exemption, with a narrower listing. |
| 73fbf64, 0a1ef3d, 71fbc6a | Confirmed, as they were | P3 is about the revisions of the verdict. The oracle mixed in a lost epoch's channels and saves (800003033 at 377fcab). |
| 1222a55, 74637d6 | Confirmed, narrowed | No promise keeps a past epoch readable. The registry must now have lost it too. A loss or a revocation in another order fails (801003670, `--faults` 802214332). |
| 28fc23f | Confirmed, narrowed | In one execution m stays on x. In the other it moves to y while b is offline. Then m's disk and the registry are lost, and the surviving state is equal. P6 blocks b's claim of x in one and commits it in the other. The link must now hold that state, after a second loss. 801007344 fails although its link does, and is not diagnosed. |
| 636fc04, 3a6e11e | Confirmed, narrowed | After a lost registry, a name that never joined looks like an offline member whose link an old disk lacks. P12 forbids `solved` beside the latter. Names are now removed last, and no operator with a solution may list one afterwards. Since e3b9b4a, no refuted owner may either. |

| Change to a check | Review by a reader who did not write it |
| --- | --- |
| a191d71 accepts a suspension. | Confirmed. The contradiction must now be in an epoch with that revision in force. That missed a lock saved after the last epoch (719012633), until the third review. |
| e5fbfae asserts an audit's outcome. | Confirmed. |
| 8055d2a, 6465af6, 822805d, 846c06e, 01eea64, a303360, 8417fac, 2a1d806, f396cf3 | Confirmed. |
| 0e373da protected only channels that a client had read. | Rejected and undone. The product cannot know of a read. |
| 4fc2d77 let any earlier loss excuse a full disk. | Rejected and undone. |
| ed59532 removed unknown names before the what-if. | Rejected, and replaced by eafc9b0. |
| 5c106fc lets a refuted owner list a removed name, as 377fcab did. | Rejected. Undoing it failed loss seed 66. e434c83 fixed the product, and e3b9b4a undid it. |
| eafc9b0; 899b456, which corrects a303360 towards deferred neighbours (4 of 28 runs failed wrongly). | Confirmed later, by another reader. |

| Gap | Now |
| --- | --- |
| A short search never stored the codebook of a nogood that it sent. | The recorder reads the unwritten rows. The seeds that failed so pass on the product of 377fcab. |
| The consent listing of a blocked or refuted revision. | It is compared with the saved revision. |
| A blocked change was undecided, because the lost state was unknown. | The history records the lost store's votes, and each state is solved. New runs of 633005, 634700 and 603205 are decided. |
| A refutation was undecided, because a participant was not read at its epoch. | The clients bisect for each commit. A participant that lost its disk still left it open (802200014, 802200023). Since 452beb6, the leaders' logged decisions select among the documents that the reads allow. |

Chaos 633006 and 634906 passed when repeated, so `op/*` was not diagnosed on that run. Loss seeds 800017086 and 800019628 show the symptom at 377fcab,
just after the reporter lost its disk. In the latter, the registry resends an exclusion that was sealed before the loss.

The 100 loss seeds of the tests took 48 to 86 s of CPU, and not four minutes. Seed 29 took 13 to 32 s: without counting and on a lossy network, one
change of 14 operators needs over 300 simulated seconds and 66,000 frames.

| Product | Loss seeds | Fault seeds | Plain | Liveness | Chaos runs |
| --- | --- | --- | --- | --- | --- |
| 377fcab, also without fd8c965 | 279 of 43,500 | 2 of 13,500 | 0 of 2,850 | 0 of 150 | 1 of 12 |
| 5c106fc | 33 of 54,369 | 1 of 11,892 | 0 of 2,507 | 0 of 132 | 5 of 28, and 3 undecided |

## What is not checked exactly

| Case | Effect |
| --- | --- |
| A document or link is relaxed during an attempt. | Its nogoods are checked against the conjunction of the versions. |
| An epoch moves a fixed cell during an attempt, or a premise names a channel outside that conjunction. | Nogoods that assume it hold vacuously. They can only block a change. |
| An operator is offline after a lost registry, or beside an old disk. | Its constraints are those of every epoch that the link can be of. |
| An operator that was taken for offline sent other channels. | A nogood must hold for one combination of the channels that it had. |
| A history lacks an operator's result for an epoch. | Its revision is bounded by its other results, and `chaos run` takes the one that the leader logged. A verdict that this leaves open is `undecided`, and the run exits with 4. |
| An operator has no result for an epoch, after a loss. | A history checks only channels that it has before and after, or that its lost store held last. |
| A neighbour lost the revision in force. | A history does not check `unbound` and omitted exclusions towards it. The simulator does. |
| An operator loses its disk and the registry, and then saves a document without its earlier consent. | P12 judges by the present documents, and the simulated client always supplies its whole file. The lost consent is not checked. |
| An operator has lost a disk at any time. | P3 takes any of its saves for the latest. |
| An agent is recovering. | Its feed is not checked. |
| Neither end of a link answered for an epoch, after a loss. | The link is not checked. `unverified` has no time limit before the final snapshot. |
| A replaced disk holds the state in force. | It may still lose its channels. Only a scripted test covers this. |
| The registry is lost. | The simulator keeps the band plan. |
| A change has no solution only because of a lost member's domains or rules, or of constraints with that member that no channel satisfies. | It is accepted as blocked. Nobody can search the first two, and the constraints bind only by the lost consent. |
| A blocked change names several members. | One of them must have lost its rules. Whether the change needs that one or another lost member to move is not checked. |
| A silent rollback has happened. | The simulator no longer looks for a new conflict between two intact disks across a link that is listed as `unverified`. P12 asks only for the listing, which is still checked. |
| A neighbour gave no result for the last epoch, or has no revision in force. | A history does not check the consent listings of its constraints. |
| A what-if in a history is undecided, or is refuted without its new cell. | It is only counted. Faults are running, and the saved document may be contradictory. |

## Wrong guesses

- That the eleven open seeds would keep their meaning by themselves. A crash draws from the fault generator once for each unsynced
  transaction, so any change of the protocol shifts all later faults. `tests/simulator/pinned_seeds.jsonl` holds their options and faults,
  and reproduced all eleven failures on 0.3.0.
- That a nogood's premise is the offline operator's channels. An agent with an unverified link assumes its own end instead.
- That a read just before a kill tells a chaos run the lost channels. Under faults it often got no answer, and verdicts stayed
  undecided. The run now reads the store before it destroys it.
- That seeded bugs could all be found by random seeds. Two were not found in 500 seeds, and three took 30 to 70 s. Those are scripts now, or simpler bugs.
