# The promise check of 0.7.0

Status: current up to a5005232. The verdicts are model-labelled.

A language model that wrote none of the product listed its promises and checked them in two ways. It recorded histories of real processes under faults with
[the promise check](../../scripts/promise_check/README.md), which imports no chanmesh code. It also read the code behind each promise, and then combined two
features on two or three real agents. That found five wrong answers and one unsafe default, all of which are fixed, and no lost data. Two delays and one missing verdict are open.

## The promises

The customer requires five promises, which are P1 to P6 of [the protocol](../../docs/protocol.md#promises). Its deadline of ten minutes is measured in
[performance](../../docs/performance.md), and not here. The modules are in `scripts/promise_check/checks/`.

| Promise | How a client observes it | Module |
| --- | --- | --- |
| P1 Valid | It joins all operators' results of one epoch, and evaluates the documents that those results name. | `results`, `epochs` |
| P2 One epoch | A read that begins after another has ended gives no earlier epoch. `?epoch=N` always gives the same channels. | `reads`, `watches` |
| P3 Sound refutation | A SAT solver must refute each refuted revision with the revisions in force. | `epochs` |
| P4 Durable | Each acknowledged revision is read back after crashes, and is in the mirror and in later backups. | `writes`, `recovery` |
| P5 Private, P7 Scoped values | **No client can observe them.** They need a capture of the messages, which this check does not make. | None |
| P6 Complete | After the faults end, each change gets a verdict, each link is verified, and no solvable revision stays refuted. | `checkpoints` |
| P8 Isolation | While a process is dead, a change that fits the channels of its operators commits. Other delays are not judged. | `checkpoints` |
| P9 Least retuning | An unchanged night retunes nothing. Other avoidable retunings are only counted. | `epochs` |
| P10 Auditable | The audit of each standing refutation passes, and its explanation names an entry. | `checkpoints` |
| P11 Consent | `unbound` equals what the documents imply. No unconfirmed write unbinds or reshares, and withdrawn consent moves no cell. | `results`, `guards` |
| P12 Protected on the air | Locks hold, no cell moves onto a withdrawn channel, and constraints hold against the last channels of a lost member. | `protections`, `recovery` |
| P13 No start into a conflict | Each start that a radio is told is compared with every channel that a neighbour's radio may use at that time. A first start needs consent. | `air` |

The user documents add these promises.

| Promise | How a client observes it | Module |
| --- | --- | --- |
| Revisions count up, `If-Match` is atomic, and a read follows an acknowledged write. | Concurrent, conditional and repeated writes | `writes` |
| A revert does not race with a commit. | The revert's reply, against the epochs | `writes` |
| `?after=` skips no change, and no reported epoch is 404. | The feed, against a scan of the epochs | `reads` |
| The status, the lists and `refuted_count` of a result agree. | All results of one epoch | `results`, `epochs` |
| A what-if is right about fitting and about refutation. | The SAT solver | `what_ifs` |
| A backup has every revision that was acknowledged before it. | The backup's contents | `recovery` |
| A recovery changes no consent without a confirmation, and names the locks that it drops. | The replies to a frozen member's writes | `guards`, `writes` |
| `watch` gives one epoch's channels, in order, and `is_enforced` is true only with a solution. | The events that a real command receives | `watches` |
| Retunings keep to the window, and every cell that can start does. | The radios' records | `air` |

## Recorded runs

The 112 runs were on successive commits, on three shared cores. Most had 12 to 44 operators. Three had 500, one had 600, and two had 1,000.

| Recorded | Count |
| --- | --- |
| Epochs | 35,273 |
| Acknowledged writes | 46,610 |
| Reads | 340,674 |
| Starts of radios, of which 3,151 came from `watch --exec --confirm` | 12,956 |
| Commands that failed or crashed | 2,611 |
| Kills, stops, pauses, partitions, delays and full disks | 1,434 |
| Lost, restored or readmitted stores | 172 |
| Lost or restored registries | 36 |

The last 11 runs were on b6637bf6 to 8f9dc897. They covered lost stores and registries, three replicas, first nights, a town behind relays, the upgrade from 0.6.0,
and 1,000 operators. Ten had no violation. The other had one report, which is [documented behaviour](../../docs/protocol.md): after a band plan had restored a channel,
a member that was offline stayed refuted for three more epochs, or 3.5 s.

## Findings

| Class | Finding | State |
| --- | --- | --- |
| Wrong answer, P13 | Saving the removal of a cell that lacked consent started it, if its neighbour was deferred. | Fixed |
| Wrong answer, P12 and P13 | A frozen member's replacement dropped a cell that was on the air, and a neighbour started on its channel. | Fixed |
| Wrong answer, P13 | `get instructions` went on telling a person to start a new cell after its constraint had become unbound. | Fixed |
| Wrong answer, P13 | The variant of a refuted first revision retuned a cell onto the channel of the neighbour whose constraint it held. | Fixed |
| Wrong answer, P13 | A batch retuned a cell onto the channel of a neighbour whose link was deferred: 20 starts in 8 of 12 runs. | Fixed. None in about 36 later runs |
| Unsafe default | An unforced `revert` of a held first revision removed the constraint but kept the new cell, which then started on the neighbour's channel. | Fixed |
| Message, P2 | A report of `watch` gave a channel under an epoch that lacked it. | Fixed |
| Message | A resuming store gave the document in force with the revision 0. | Fixed |
| Message | A replica logged a traceback when its connection to etcd closed during a read. | Fixed |
| Message | An intact member answers 404 for the first epochs of a cold start. | A [stated limit](../../docs/recovery.md) |
| Delay | A leader that was restarted at once won the election, and made a cold start beside two warm standbys. | Fixed |
| Delay | After a failover in a batch, easy deferred links waited 35 to 40 s: 4 of 27 runs. | Reduced. In 1 of 6 later runs, two contradictory links waited 30 s. |
| Delay | A cold solve of 12 operators took 69 s, and left six members unanswered. It began beside a paused and a frozen member. | Open. Seen once, and not reproduced |
| Missing verdict | Members that edit in an unsolved town each search the whole town. With 600 operators, over a dozen changes had no verdict within the check's 90 s. | Open. It recurred in a further run on a5005232. |

All other reports were errors of the check, and each correction is in [the review of the checkers](checker-review-0.7.0.md#third-review).

## Evidence that the checks can fail

`corrupt` makes 42 edits of a clean history, one at a time, and requires the expected report for each. All 42 were reported: 37 on a history without losses,
and 5 on one with lost stores. A shorter history can lack the event that an edit needs, and `corrupt` then fails. Three bugs were also seeded into the product.

| Seeded bug | Reports in one run |
| --- | --- |
| The agent clears a start without testing for conflicts. | 229 |
| The agent forgets the channels of removed cells. | 5 |
| A first start does not wait for consent. | 44 |

## Not checked

- P5 and P7, power loss, and members that lie.
- More than 1,000 operators, and more than one machine.
- The [limits of the check](../../scripts/promise_check/README.md#limits), such as whether a held save had to be held.
