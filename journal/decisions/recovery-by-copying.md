# Recovery by copying

Status: replaced by [shared records](shared-records.md).

## Problem

In 0.3.0, recovery discarded committed state and solved for it again. It could therefore be blocked, refuted or timed out, and meanwhile a member
that the registry did not know counted as absent. Two neighbours could report `solved` on conflicting channels, a member with an intact disk could be
retuned, and one member's wrong store took everybody out of force. Five routes led back into force: rejoin, repair, rebuild, individual join and
joint attempt. Sixteen variables in half of the files of `core` held the state of a recovery.

## Decision

**Unknown means offline, never absent. Recovery copies state and never searches.** 
One enum, `Standing`, has a transition table on each side. A lost store and a lost registry take the same steps, and a link is verified or not.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| How is a link verified after a registry loss? | The registry stores a digest for each link | Rejected by estimate: 300,000 rows at 20,000 operators, and a digest for each link in every vote of a cold solve. |
| | The ends run a repair attempt | Rejected. It starts an attempt for each member at once, although nearly all links agree. It remains for links that differ. |
| | A report counts only once all its links agree | Rejected. One offline neighbour keeps a member out of force, which is the rebuild again. |
| | Both ends send a digest, which the leader compares in memory | Chosen. It needs no peer message and no vote. |
| Who tells a lost member its neighbours? | The neighbours push a notice | Rejected. An offline neighbour cannot, and its link then looks absent. |
| | The registry stores each member's neighbour names | Chosen. The leader already saw them in votes. |
| What is a name that no record has, after a registry loss? | An offline member that pins the own end | Tried. A mistyped name blocked its declarer for ever. |
| | Listed as unverified, and pinning nothing | Chosen. A link that the agent holds still pins. |
| When is a member answered that lost its state with the registry? | At once | Tried. It came into force without the neighbours that were only reconnecting. |
| | After 30 s at the agent | Tried and replaced. An agent cannot tell when the others have reported. |
| | After 4 s without a report at the leader | Chosen. |
| How is a coordinator's old directory detected? | Treat every start of a leader as a rollback | Rejected. Every failover would unverify every link. |
| | Flags that mark a state as doubtful or forked | Tried and removed. A disk that is silently old cannot set them. |
| | A marker file, and the change time of a file that is written once | Chosen. A copy cannot keep that time. A move or `chown` starts a needless recovery, which is safe. |

## Flaws in the rule as proposed

The proposal was: a member that lost state copies each link from the other end, a registry copies each member's revision and digests, and
differing digests start a repair.

1. **Both ends can be lost.** Each would wait for the other's copy. An own end is therefore free beside a neighbour that is connected and `LOST`.
2. **Copied states can contradict each other**, if one comes from an old disk. No repair exists then, and both would stay unverified for ever.
   An audited proof on revisions in force now takes one end out of force. [Suspending the link](suspension-instead-of-eviction.md) has since replaced that.
3. **A lost member cannot copy from neighbours whose names it lost.** The registry has to store them.
4. **The fingerprint covered only the declarations.** It could confirm a guess with the wrong channels, so it now covers the shared values.
5. **A verification can overtake a report.** Spin found a store that applies an old verification after it became `UNREPORTED`, and then calls a stale
   link verified (`NO_REPORT_BEFORE_VERIFICATION`).

`models/recovery.pml` has nine safeguards and six assertions. Removing a safeguard violates the assertion that names it, which
`tests/chaos/test_model.py` checks. The model has one link, so it shows neither flaw 2 nor any progress.

## What the seeds found

The first run of the new code failed 11 of 400 seeds with faults, and 48 of 200 with lost disks and registries. Two later states failed 31 of 2,000 and
10 of 1,500 with losses. The faults of the system included these:

- A vote that created a link to an unreported name did not write the link's key, so a conflicting attempt could commit beside it.
- The leader compared the digest of a member that had not reported yet.
- A request for a copy was not repeated after its timeout.
- A lost revision stayed in force after the band plan had made it unsatisfiable, and got no verdict.
- A replacement reused a revision number that a recovering registry named later.
- On real processes, a hub that had lost its disk with the registry deferred all its neighbours, because it was answered before they had reconnected.
- A restored record made an intact disk `LOST`, although a later history had undone it. The member now reports the last epoch in which it held its state.
- A refuted repair of a lost state was repeated every minute, and each added a proof.
- A lost member stayed blocked by another lost member that it named, but had no link to.

Two reviews on real processes found what no checker did. After a lost disk and a lost registry, an offline neighbour never returned the `accepted` entries
that it held. And after any restore, a newcomer looked like a member that had lost everything. Its neighbours deferred it, so it joined unconstrained and took
their channels. Treating it as absent was rejected, because its channels may be on the air. They now commit their declarations and list it as unverified.

## Measurements

One run each. A lost registry is the simulator's workload `medium` with 2,000 operators and seed 1, in simulated time.

| | 0.3.0 | Copying |
| --- | --- | --- |
| Lost registry: time until every member is `solved` | 7.0 s | 3.25 s |
| Peer messages | 20,236 | 0 |
| Votes | 2,000 | 0 |
| Control messages | 6,000 | 11,453 |
| Epochs | 1 | 13 |
| CPU time of all agents | 9.0 s | 4.6 s |
| CPU time of the leader | 0.22 s | 0.75 s |
| Addition in a scripted star: messages | 4 | 4 |
| Their sizes in bytes | 75, 363, 118, 363 | 81, 380, 133, 378 |
| The initiator's fsyncs before its vote, and after the commit | 1, 1 | 1, 1 |

A lost registry was not measured at 20,000 operators. The leader's share of the work grew, so that is where to look first.

## Wrong guesses and costs

- **`core` did not shrink.** The estimate was 600 to 800 lines less. The change deleted 898 lines and added 1,193: the copies, the eviction and the rules
  for unreported names are new. It had 7,836 lines in 0.3.0, 8,392 just before this change, 8,561 after it and its first fixes, and 8,717 after all its fixes, although the conversion of old formats moved to `migration/`.
- A new leader commits only once every member has reconnected or 4 s have passed, so that one of them can reveal a rollback. A failover therefore
  takes up to 4 s longer while a member is offline.
- After a registry loss, a name that was never a member stays in `unverified` until it is removed from the document.
- A newcomer can still commit first, if its document is saved before it connects and its neighbour had already deferred it.
- Seed 130043 with losses still fails. A `LOST` member's joint attempt waits for a name that never reported after a registry loss, and its status names only the other initiator.
- If a registry's rollback went unnoticed and that registry is then lost too, nothing shows which of two contradictory states is the later one. Either may yield.

## Later faults

| Seeds | Cause | Rule |
| --- | --- | --- |
| `--faults` 900036753, 900058329, 900079114 at b0b3df8 | An agent with a full disk reported epochs from memory, and its revocation deleted the log that held them. | The log of such a member outlasts its removal. |
| `--faults` 900000371, 900042511, 900080718 and `--losses` 900073206, 900099225 | After a restart, such an agent took the answer to its own report for that of another disk. | The answer is part of the log entry, and is replayed. |
| `--losses` 2000000093 at 26ad917, one seed in 2,500 | The rule above identified a report by its epochs. A restored copy of the store had the same ones, but other links, and changed an epoch's answer. | Each gap draws a random id, which the answer repeats. |
| None | That rule also changed the type of a field of the log entry, so no registry of 0.4.0 with a log would have opened. No fixture of 0.4.0 existed. | The field takes both types. |
| `--losses` 900024844 | A member completed its revision beside a name without a recorded state, and dropped those constraints from `unbound`. | The constraints of an assumed link are unbound. |
| `--losses` 2024001833 at 32aae32, and one more | A peer sent a frame over an unverified link, and went offline. It was pinned but not fixed, so a nogood named the pin. | A peer that has taken part is drawn in. |
| `--losses` 2013003813 at b4ad2ac | An old disk held a link to a member that had since been revoked, and the registry lost the revocation. The link blocked a change for ever. | If a member had no state after the last epoch of its neighbour's store, their link becomes an assumed one. |
| `--losses` 2023006476 at 79f775c | A state from an unrecorded vote had the epoch of a restored record with another revision, and counted as lost. | A later report replaces a record that differs in its epoch or its revision. |

To tell a fix from a shifted schedule, the first two rules were applied to b0b3df8. All eight seeds then pass, and five have the same events up to the
former failure. The other three diverge at an earlier replay, and their old traces show the same replayed answer just before the failure.

`--losses` 900015808 and 900078607 were errors of the checkers: a lock that was saved after the last epoch, and a result that a crash erased before any
client could read it.

## Simplification

The aim was 250 lines less, and the result is 68. The check for silent rollbacks now shares the batches of the leader's recovery.
Lost consent had one path for a lost state and one for a state in force. It now has one, which
reads the copies that the agent keeps anyway. These were rejected on reading:

| Candidate | Reason |
| --- | --- |
| One variable for a replaced document | Each of the four tells apart two cases that a seed found. A flag that is never cleared would let an old disk overwrite later revisions. |
| One stored field for lost consent | A replacement before the first contact cannot know yet whether the document in force is lost. |
| Assumed links in place of the listing after a rollback, or the reverse | It saves about 20 lines, but an assumed link also starts a repair and is stored by 0.4.0. |

## Channels that are not on disk

In `--faults` 3000082067 at 50d8710 and 4000001562 at 8f05d89, the write of a first commit failed, the agent could give its channels from memory, and the registry was
then lost. The first guess was that the check is too strict, because the simulated client cannot read before a write has failed. The real runner did answer the read whose own fsync fails.

| Option | Outcome |
| --- | --- |
| Answer nothing from memory | Rejected. An operator with a full disk would lose its channels at every unrelated epoch. |
| Withhold only a first state | Built and replaced. It leaves a later state open to a silent rollback. |
| Withhold any own state until it is on disk, also in `last_known` | Chosen. The operator learns of a retuning only when its disk works again, as after a crash that follows its vote. |

The two seeds pass by this change together with the recorder's, which no longer counts such a state as told. An agent can still forget an epoch that did not change its own state.

## Links that stay unverified

Chaos run 2000000099 had a link that was unverified 6.5 s after both ends had channels. That run was not repeated. In 2,100 loss seeds without message loss, a link between two
connected members with channels stayed unverified for 2 s in 73, for 5 s in 5, and at most for 190 s. The three longest were traced: the repair needed an offline third member to move,
and was retried with a backoff. Two avoidable delays were found, and either could explain that run.

| Delay | Cause | Rule |
| --- | --- | --- |
| 10 s, in `--losses` 5100030850 before 6663be2 | A stale vote was sent again only once. If that copy was lost, the leader's stale one counted as delivered. | It is repeated while the leader calls it stale. |
| Up to 60 s | A blocked repair noticed the return only of the other ends of unverified links. | It is retried when any of its blockers returns. |
