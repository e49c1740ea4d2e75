# Changes without a verdict, and agents without an answer

## Problem

The last sweep of 0.4.0 left 15 simulator seeds and one chaos run untraced ([fault-tests.md](fault-tests.md#040)). Each was
traced at 377fcab, or at 6cfa41e if it no longer failed there. Seeds are of `--losses` unless stated.

## Faults of the product

| Seeds | Cause | Fix |
| --- | --- | --- |
| Chaos 634905: `pending` at epoch 0 | Only a leader wrote the epoch marker, so with etcd a replica that had never led took an empty registry for a new one. This was read from the code and reproduced by a script, not from the run. | The leader publishes its epoch once a second, and every replica stores it. |
| 800001436, 800001108 and others | A held leader (test clusters only) on an old registry opened no epoch, and answered with the old number. | Every leader on a stored registry opens an epoch at its floor. One special case fewer. |
| `--faults` 643200548, 643203678, 645001750: no answer | A delayed `Sync` of a revoked store opened a session, and its saved revision was recorded. The new store then asked for a document that it had been given. | A `Sync` carries its session's id, and only such a one records a revision. |
| 645301890: no answer | A registry from before the first epoch confirmed a replacement. A later copy then named a revision of the earlier disk. | A registry without an epoch confirms nothing. |
| 644801868, 645501998: blocked | An old disk kept the revision that might be in force only in memory. A save and a restart before its report pruned it. | Every document that was loaded stays until the report is answered. |
| 645302241, 645403017: blocked | An old registry revived the record of a member that had applied its own revocation, and made it `LOST`. | Recovery copies a known absence too (f7d2a97). |
| 130043: blocked | A `LOST` member waited for a name that no agent had. | It passes since the changes to recovery. No single commit was identified. |
| 770001348: blocked without the name | A joint attempt needed a lost member's channels, but its owners named only each other. | They name its blockers too. |
| 801205280: a nightly run seemed to retune | A lost member's repair had no link to its blocker, so it missed that member's return and waited out a backoff of 60 s. | A member without a state retries when any peer returns. It has no script. |
| Found while tracing 644702147 | A member was revoked at an empty registry, and enrolled again before the recovery began. Its `Sync` erased the pending reset. | The reset stays unless the member is in force again. |
| `--faults` 543101192: `fits`, but the save retuned three neighbours | The asker accepted a constraint, so the declarer moved first. One random search came back to the asker, and the next did not. | The save starts from the answer's channels. |

645400078 ended in the same state as the other blocked seeds, and was not traced further. `tests/core/test_replaced_stores.py`,
`test_what_if_save.py` and `tests/coordinator/test_replicas.py` have the scripts.

## Faults of the checks

| Seeds | Cause |
| --- | --- |
| 643000432 | The refutation was right: two cells with the single channel 1 had to differ. The check sorts the covered revision first, which missed one with deferred peers, so the contradictory combination fell beyond the limit of 2,000. |
| 645103743, 645202542 | A lost member had copied its ends from two neighbours of different age, which pinned one cell to two channels. Both pins hold, so the empty nogood is sound and the change is `blocked`. The check took them as alternatives. |
| 644702147 | The simulator revoked and enrolled a member while no leader ran, so no coordinator ever heard of it. |

## Not chosen

- **Delivering by session in the simulator.** TLS does that, but a replica's relay queue can keep a message across a new attachment, and
  the protocol promises to survive any reordering.
- **Ordering disks by a generation**, the first session id after a replacement. It covers both causes of "no answer" with one rule, but
  each named revision needs its own generation, and rows of earlier releases have none, so the old rules would have stayed as well.
- **Replaying a what-if's whole solution.** It would also make `retunes_neighbours` likelier to hold, but not certain, because the
  neighbours move one after another.

## Limits

- The answer `fits` is kept in memory, so a restart before the save loses it.
- After `retunes_neighbours`, the save's search may still find channels that retune nobody.
- A replica that has never run has no marker. In a cooperative younger than a day, it takes an empty registry for a new one.

## Open

In 801007285, a test cluster's registry goes back to its hold, and the disks that knew a later epoch are lost. Its repeated first solve refutes
every member, as a first solve does, and the checker no longer excuses that. Production has no held leader.

## Wrong guesses

The six blocked seeds looked like one fault, since each ended with a `LOST` member whose save was refuted. They had three causes. In
four, the oracle counted the revision as held only because its row survived as the base of a delta. The first script for 645301890
passed without the fix, because its second save was a new replacement.
