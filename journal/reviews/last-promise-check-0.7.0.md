# The last promise check of 0.7.0

Status: current up to 8213d26e. The verdicts are model-labelled.

A language model that wrote none of the product searched for wrong answers for 92 minutes, and then repeated [the promise check](../../scripts/promise_check/README.md) on the final code with new seeds.
No recorded run lost data, or started a radio beside a neighbour's. The search found twelve wrong answers or messages, most of them in the observation mode,
and those are fixed. **Two more were found on the last checked code**: finding 15 is open, and finding 16 was fixed afterwards. No hour of this search passed without a wrong answer.

## The promises

[The first check](promise-check-0.7.0.md#the-promises) lists P1 to P13 and the promises of the user documents, each with its module. The brief's five promises are P1 to P6, and the
[fault model](../../docs/recovery.md#fault-model) excludes only E1 to E3 and X3 to X5. The newer features promise this too.

| Promise | Checked by |
| --- | --- |
| A batch, a shared search and a hub's early moves commit only valid epochs, and start no cell of a deferred link. | `results`, `air` |
| A held save holds back no other, and every answer names it. | `checker.build_variant`, `checkpoints` |
| A run violates no own rule. | `air.check_own_rules`, for `separation` |
| No epoch moves a cell onto an announced channel, and no radio stays on one after its deadline, whether or not its cell is in force. | `withdrawals` |
| The observation mode retunes no cell, and lists each conflict at both ends and at the cooperative. | `observation` |
| A confirmation or a corrected `current` moves an observed cell, and only a confirmation releases a claim. | Only the walks below |
| A frozen member's channels stay protected, and a mirror has every acknowledged save. | `protections`, `recovery` |
| A handover, and steps that queue up behind a transaction, reorder no read and lose no epoch. | `reads`, with the fault `slow-etcd` |

## What the first check did not cover

| Gap | Addition |
| --- | --- |
| No hub had a cell in a town, and no action changed all lists of a town. So no early move had ever been recorded. | `--hub-town-cells`, `--administration towns` |
| 30% of the first cells lacked `current`, so no batch began with its checkpoint. | `--on-air` |
| `--observation` refused band plans, revocations and losses. | It accepts them. That found 6 and 7. |
| Starts were compared only with neighbours' radios. | The check of own rules. It reported 16. |
| The deadline was checked only for the cells that the agent lists. | It includes the saved cells that are not in force. |
| No fault slowed only the leader's path to etcd, and no cell was shared with a new neighbour. | `slow-etcd`, `share_with_any_operator` |
| `--upgrade-from` sent 0.6.0 rule types that it lacks, so it could not pass. | It sends only the old types. |

The recorder's clients never state another channel than the agent gave them, and the mode always begins before their first save. A throwaway script covered that with *walks*: 150 random steps
on two or three real agents, with a wait for all verdicts after each step. Its operators edit, export, retune by hand and tell the truth, and the cooperative switches modes and plans. After each step it compares
the radios with the cells' states, the constraints and the own rules. The script is not in the repository, so the walks cannot be repeated from it.

## Findings

The search began at 14:11 UTC and ended at 15:43. The final runs ended at 16:08.

| No. | Time | Needs | Finding | Found by | State |
| --- | --- | --- | --- | --- | --- |
| 1 | 14:14 | Plain use | A deadline did not stop a held cell that was on the air. | Reading | 417c3094 |
| 2 | 14:14 | The mode | `set --current` with the stored value corrected nothing, so both ends of a conflict read `solved`. | Reading | 2daccb8f |
| 3 | 14:17 | The mode | A rule that two observed cells violated was dropped whole, so a third cell started into it. | Simulator | f38adfca |
| 4 | 14:17 | The mode | Applying an exported document confirmed an open retuning, and a neighbour started on the old channel. | Reading | 2daccb8f |
| 5 | 14:23 | A silent rollback | `get instructions` counted as proof that the store was current, and released a channel in use. | Reading | b7f385d4 |
| 6 | 14:35 | A full disk | A deadline's stop reached the hook under an earlier epoch than its last event. | Recorded run | 0431c09e |
| 7 | 14:46 | The mode, a plan, a lost disk | Every replacement was refuted, so the member stayed frozen until the cut-over. | Recorded run | 09c57ff5 |
| 8 | 14:51 | The mode | Its start confirmed an outdated statement, and released a channel in use. The fix of 2 had caused that. | Walk | 624ff40d |
| 9 | 15:04 | The mode | A third member's new cell refuted a true correction, and the neighbour on that channel read `solved`. | Walk | 51480ba7 |
| 10 | 15:19 | The mode | Eight members without a joint solution stay `blocked` for over ten minutes after a cut-over. | Simulator | Open delay |
| 11 | 15:26 | The mode | A rule that came into force as a conflict did not stop a cleared restart. | Walk | 83fdd2bd |
| 12 | 15:26 | The mode | A lock silently overrode a corrected `current`. | Walk | 8b8b1218 |
| 13 | 15:24 | A restart, a plan | A cell on a withdrawn target keeps an earlier claim until a person confirms. The fix of 5 made that more common. | Simulator | Open delay |
| 14 | 15:38 | The mode | A conflicting rule lost cells for the groups of a run, so a cell started beside an own radio. | Walk | 074c9266 |
| 15 | 15:55 | The mode, a lost disk | A cell that was observed off its lock is told to retune to it. That start is cleared. | Simulator | **Open** |
| 16 | 16:06 | A confirmation, a failed hook | `watch --confirm` retunes a radio outside any run. | Recorded run | Fixed after this check |

In 16, `watch` had last delivered channel 1 for a cell, and its operator had then confirmed channel 2. A run that swapped it with another own cell failed after it had moved both radios.
The next report gave the cell its last confirmed channel, and listed 1 to 2 in `changes`. The hook put it on 2, beside the other cell, until the run was repeated 1.2 s later. Channel 2 was still claimed,
so no neighbour could be there. The cause is in `_select_channel` and `_compute_changes` of `cli/operator/watch_events.py`.

The simulator also found the [known issues](../../README.md#known-issues) of a held acceptance without a link and of mirrored old terms.
The scripts that reproduce 1 to 5, 7 to 9, 11 and 14 were run again on 6e01646c, and showed the right behaviour.

Two walks ended in this limit. Conflicts are computed from targets. If the mode begins during a retuning, and an own conflict then halts it, a conflict on its old channel is not listed.

### Runs of the search

| Test | Runs | Failed |
| --- | ---: | ---: |
| Recorded runs | 39 | 8 |
| `chaos run` | 4 | 0 |
| Simulator seeds, in ten mixes | 6,000 | 14 |
| Scripts of one sweep | 6,135 | 0 |
| Walks | 329 | 15 |

Two recorded runs were 6 and 7, and one was the harness error with 0.6.0. Two are false reports of the check, which [Testing](../../docs/testing.md#open-findings) lists. Three had no verdict within the check's 90 s, on overloaded cores:

- A cold solve of one town was still searching after 93 s. That was not traced.
- A first night with two towns waited for its checkpoint, because the leader counted members in force as crowded. That is fixed.
- Another waited for the checkpoint that the protocol opens after 120 s.

Later runs with towns therefore allowed 300 s, which is half of the brief's deadline. That limit was set before the final runs.

## The final runs

Every seed was new, and ran once. The whole check ran on 6e01646c. 8213d26e then fixed one wrong answer of a cut-over, and a shorter check ran on it. Up to nine runs shared one 32-core virtual machine.
"Losses" replace stores in six ways and the registry in two, and readmit members. The last column is the longest time from the last repair until every change had a verdict.

| Seed | Operators | Load and faults | Epochs | Writes | Starts | Faults | Recovery |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| **6e01646c** | | | | | | | |
| 8101 | 62 | Three towns with hubs, deadlines, mirrors, lost disks | 178 | 256 | 290 | 12 | 34 s |
| 8102 | 44 | A first night with two towns and contradictions, lost disks | 192 | 238 | 242 | 6 | 37 s |
| 8103 | 130 | A first night on the air, two towns, etcd | 215 | 456 | 86 | 5 | 0 s |
| 8104 | 500 | A first night on the air, deadlines, cold solves, etcd | 64 | 567 | 184 | 7 | 14 s |
| 8105 | 30 | The mode and a cut-over with a town, deadlines, etcd | 363 | 547 | 199 | 17 | 87 s |
| 8106 | 30 | Faults of the leader and etcd, rotations, 40 actions a second | 979 | 1,251 | 256 | 20 | 2 s |
| 8201 | 30 | The defaults | 582 | 750 | 151 | 18 | 10 s |
| 8202 | 30 | Losses, mirrors, deadlines, retunings | 798 | 1,006 | 356 | 28 | 10 s |
| 8203 | 30 | Losses, mirrors and etcd in a first night | 693 | 748 | 208 | 33 | 13 s |
| 8204 | 30 | The mode with losses, deadlines and revocations | 491 | 508 | 83 | 21 | 4 s |
| 8205 | 30 | The WAN, relays, outages, deadlines | 352 | 498 | 169 | 13 | 9 s |
| 8206 | 30 | The upgrade from 0.6.0 | 721 | 982 | 0 | 33 | 10 s |
| 8207 | 12 | Twelve hooks, full disks, rollbacks, deadlines | 774 | 880 | 224 | 24 | 16 s |
| 8208 | 110 | The mode in a first night on the air | 430 | 726 | 101 | 16 | 3 s |
| 8301 | 62 | Three towns with hubs | 214 | 300 | 475 | 5 | 77 s |
| 8302 | 62 | The same | 113 | 415 | 333 | 2 | 0 s |
| 8303 | 62 | The same | 136 | 300 | 364 | 3 | 13 s |
| **8213d26e** | | | | | | | |
| 8401 | 30 | The defaults | 258 | 419 | 76 | 23 | 1 s |
| 8402 | 30 | The mode with losses, deadlines and revocations | 665 | 638 | 97 | 7 | 5 s |
| 8403 | 30 | The mode with losses and etcd | 348 | 481 | 91 | 23 | 9 s |
| 8404 | 16 | The mode with lost disks and deadlines | 568 | 574 | 120 | 17 | 8 s |
| 8405 | 110 | The mode in a first night on the air | 479 | 742 | 100 | 16 | 0 s |
| **8406, failed: finding 16** | 30 | Losses, mirrors, deadlines, retunings | 582 | 579 | 247 | 14 | 1 s |
| 8407 | 30 | A slow path to etcd, 40 actions a second | 118 | 469 | 103 | 14 | 10 s |
| 8408 | 44 | A first night with two towns and hubs, lost disks | 221 | 299 | 292 | 8 | 39 s |

8301 to 8303 were added because the other runs had made no early move. They made 16. 8206 showed the documented 404 of an agent that has yet to upgrade.
One exemption for lost acceptances was reverted after these runs. All 25 histories were then checked again, with the same results.

[Testing](../../docs/testing.md#results) has the simulator's and the chaos runs on both commits, with each failure. Of 60 walks on 6e01646c, one ended in the limit above, and the others passed.
One planned simulator mix, `--forms --radios --faults`, is not a valid combination, so `--forms --losses --radios` ran instead.

`corrupt` made 43 edits of the history of 8201, and each was reported. So were its five edits of 8203. On 8202, one of those five was only partly reported, because that run had restored no backup.

## Not checked

- P5 and P7, power loss, more than 500 operators, and more than one machine.
- On 8213d26e: the sweep, the walks, the upgrade and early moves.
- The seven simulator seeds that failed on 8213d26e were not traced. Three of them report a blocked change in the area of that commit.
- The [limits of the check](../../scripts/promise_check/README.md#limits).

## After the check

The fix of finding 16 is one condition in `watch`: a report leaves a cell off, instead of returning it to its confirmed channel, if an unconfirmed run may have moved it. It has a unit test. Its author then made five recorded runs on 597b561a, beside the test suite.
Seed 8406 and the new seeds 8501, 8502 and 8504 passed. Seed 8503, in the observation mode with losses, failed with a report that is [probably false](../../docs/testing.md#open-findings).

Seeds 82001163, 82001277 and 82002144 pass on 6e01646c, so they are the cost of 8213d26e. Without a copy of a frozen neighbour's channels, a cut-over now waits for that neighbour. Before, it could end a conflict's count while the conflict stood.
