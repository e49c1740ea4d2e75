# Suspending a link instead of evicting a member

## Problem

A sweep of 45,000 loss seeds failed 23. In eight, an operator with an intact disk lost its channels. Six of those were evictions: two copied states
contradicted each other, and the leader took one member out of force. Its neighbours then dropped all their links to it and could report `solved`
on its channels. The checker excused most evictions in three exemptions, which tried to repeat the leader's guess of who deserved one.

No guess can be right, because both members can be blameless:

| Seeds | How the contradiction arose |
| --- | --- |
| 645103727, 645403619, 644703366, 645202532 | A member applied a commit in memory and crashed before the fsync. Its neighbour kept the commit, and the registry was lost. |
| 643202130 | A member missed the commit that created a link, and changed its document beside that link after the registry was lost. |
| 645300807 | A member came into force beside an unverified link to a member that had lost its revision. |

## Options

| Option | Outcome |
| --- | --- |
| Choose the victim better | Rejected. In the first row both disks are intact. |
| Roll a missed commit forward from the neighbours' links | Rejected as the general rule. It needs the neighbour online before the member commits anything else, and does nothing for an old disk. It is used where a restored record names the vote. |
| Leave the link unverified for ever | Rejected. The committed state would be no solution, so every attempt that reaches the pair would end in a proof without an owner. |
| The leader rewrites the record to defer the neighbour | Rejected. A state would change without a vote, and a member that missed that epoch would look `LOST`. |
| One end commits its revision again with the neighbour deferred | Chosen. It is an ordinary vote, and the whole revision then gets an ordinary refutation with an explanation. |

The deferring end marks its empty declaration, so that the other end lists it too. Without the mark that end is `solved` on a conflicting channel
(`NO_SUSPENSION_MARK` in `models/recovery.pml`). A new field of `Declaration` changed the frozen link digests, so the mark is a value of `restricted`.

The ranking now only decides whose revision is refuted. It uses `held_epoch`, so `verified_epoch` and the wait for pending relaxations are gone.

The cost: both members stay on conflicting channels, each told so, until one edits its document. An eviction told one of them that it had no channels.

## Other faults

Each row has a test in `tests/core/test_diverged_histories.py` that fails without its fix. In seed 715010754, which has none, an agent took a revision
for lost that only an outdated record named. It now applies the rule of the leader for which side is newer.

| Seed | Cause | Rule |
| --- | --- | --- |
| 644703622, 645000333 | A restored record held a commit that the intact store had missed, so the member became `LOST`. | The record keeps the vote's id, and an unreported store keeps its votes. |
| 645302241, 645403017 | A restored record revived a revoked state. | Known absence is copied like a state. |
| 645400635 | An assumed link pinned nothing, although a missed commit had made it real. | A possible link replaces an assumed one. |
| 645202297 | A copy arrived between a vote and its commit. | The own end of an unverified link is derived from the state in force. |
| 645402407 | A neighbour with a one-sided unverified link could not be deferred. | Any unverified link with an empty own end can be. |
| 645403513 | A refuted declaration without constraints was sealed under a lost key, and showed as `operator/*`. | The absence of constraints is visible outside the seal. The coordinator learns that bit. |
| 710000959 | A wrong presence let a new constraint skip a `LOST` member. | The vote states its reason, and the leader checks it. |
| 711007522 | Applying a missed vote revived a link to a revoked member. The fix of the first row caused this. | The leader drops every unverified link to an absent member. |
| 712001547 | A new leader named a stored change older than the revision in force. | A revision below the one in force is never lost. |
| 713000930 | A log from epoch 0 continued a delayed update of a lost history. | A new session begins exactly at the applied epoch. |
| 713002632 | A member that enrolled again copied a link from before its revocation. | A member that is known to have no state has no links. |
| 800012758, 801007275 | A member whose first commit was lost with the registry blocked its neighbours, although its disk had the rules. | It reports the vote that the copies match. Repairing at that vote's revision was tried first, and left six seeds: a band plan or a neighbour had made it unsatisfiable. Keeping only the last vote left two. |
| 801015228 | A change that waited for a deferred name was not retried after a suspension. | A committed repair retries it. |

## Sweeps

Each used new seeds of `--losses`. The checkers lost exemptions in between, so the rows do not measure the product alone.

| Code | Checkers | Failed |
| --- | --- | --- |
| Before | With the exemptions for evictions | 3 of about 6,000 |
| With suspension | Without them | 1 of 8,000 |
| With all rules above | Also without the exemptions for silent rollbacks of reads and lost first commits | 9 of 19,000 |

Open in the last sweep: a deferred link stays deferred while its change waits for a lost member (719005056, 719008022), a change gets no verdict (719009414),
a link that holds an earlier state of a lost member blocks a change (719003235), and a rolled-back test cluster stays refuted (719001549).

## A suspension moves nothing

The repair that suspended a link also verified all the other links of its member. If one of those needed a lost member to move, it was blocked, while
that member's own change ended in the same contradiction: nobody could proceed (one of 1,500 loss seeds with mostly silent rollbacks). The other
unverified links are now fixed in that attempt, so it needs only the two ends.

## Not fixed at first

[Silent rollbacks](silent-rollbacks.md) has the later fix.

After a snapshot of the coordinator's file system, and until any member that applied a later epoch connects, a result can be `solved` on an offline
neighbour's channel: 33 of 7,300 loss seeds. Listing a neighbour as unverified after each commit beside it, until it has synced with the present leader, was
rejected. It misses the cases without a commit and those of a member that joined after the snapshot, and it would make hubs `incomplete` after every ordinary failover.

## Wrong guesses

- That more losses in a seed find faults faster. With three times the faults and up to seven lost registries, none of 4,000 seeds failed, while the
  ordinary mix failed about one in 2,500.
- That the fix would shrink `core`. Suspension and the rules above added more than the eviction had.
