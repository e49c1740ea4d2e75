# One set of rules for all own attempts

Status: built. It replaces the parts "How is the rest tried?" and "Not built" of [held saves](held-saves.md).

## Problem

The saved revision kept its oldest attempt across saves. Variants, deferred links and repairs shared one other slot, with eight retry fields of its own, and every save
abandoned its attempt. Relaxed attempts and completions ended at each save too. Only a refutation could hold a unit, and deferred members were tried all together or one at a time.
Testers showed twelve starvations and deadlocks on real processes. The simulator had missed them, because its liveness mode saved only at healthy members.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| One attempt slot, or several? | one goal at a time; the whole revision beside its parts | Several, with one `RetryState` class. A blocked whole revision must keep its relaxed and joint attempts while its parts commit. |
| Which revision has the variant? | the last refuted one; the saved one | The saved one, derived from the agent's own proofs. That also saves a round trip for each later save. |
| May a variant commit after a later refutation? | never, as before; always; if the vote says so | If `Vote.is_remainder` says so. Exclusions are sealed only for links on which the refuted revision differs from the one in force, so the agent leaves the attempt if a save restores such a link. |
| What happens to an attempt that another own commit overtakes? | it ends; it continues with its parts | It continues. Otherwise quick saves would starve a slow part. |
| How are failing parts found? | one at a time; halving; by conflicts, then halving | The last. The links that the channels in force violate are known after one attempt, so 2,989 of 3,000 links need no halving. |
| What does the owner of a partly blocked revision read? | `incomplete`; `pending` with `held` | `pending`. A wait for the blocked save must not end because a later one has committed. The cost is that the later save's wait does not end either, as before. |
| Are refuted groups halved too? | yes; only separated by conflicts | Only separated. Each proof already names its unit, and halving gains nothing when most saves are impossible. |

## Wrong guesses

- The first stream run timed the deferred links by the agent's table of links. That check could not fail: the neighbours had created the links themselves, and nothing was deferred. The hub now joins while they are offline, and the run asserts the deferral.
- Separated groups first waited for every young attempt. Saves faster than one commit always have one, so a group never started. Found by reading, since the streams' shortest interval is above the round trip.
- Committing variants during a stream would have dropped the refutation for a round trip each time, because the syncs in flight name the previous state. The leader now accepts the exclusions of a sync that lists the committed vote.
- The first version held any blocked save. A held constraint was then violated in an epoch with the saved revision's number, and the neighbour read `solved`
  ([bug](../bugs/core/blocked-held-constraint-reported-solved.md)). Reporting such an epoch as `pending` by number was built and dropped: 29 of 60 seeds with held saves pass through that state when a
  refutation ends, and 0.7.0 answers `incomplete` there. Exclusions without a refutation would be the full fix, and were not built.

## Costs

- A later save can now commit before a blocked earlier one, and the earlier one or a neighbour's can then be the one that is refuted.
- A blocked band plan or cut-over commits in parts, so a cell can move twice. That was already so for refuted ones.
- Beside a blocked save that is held, the cooperative's verdict is `solved`, as beside any pending change. Its status lists the change as blocked and partly in force.
- A group in which every part is blocked takes about two attempts for each part, and each part then has its own backoff.
- The protocol has two new fields, `Vote.is_remainder` and `Sync.joint_variant`. No stored format has changed.

## Not fixed

- **A cut-over beside a frozen member of unknown channels.** The agent's state is the same whether or not the two cells conflict, and in one of those cases the commit violates P1. Letting it commit
  while the leader counts no conflict was designed and dropped, because a lost registry or the member's own sync resets that count.
- **Contradictions on frozen cells**, and replacements without variants: a frozen member has no entries that a proof could use, or that a variant could keep. No new attempt was made.
- **Each `Sync` lists all proofs.** Sending differences needs an acknowledged base for the reports and for the notices, across sessions and leaders. It was not tried.
- **A withdrawal that is held with an edit of its cell.** A cell is one entry, and `held` could not describe half of it.
- **A stream of saves that each add a lock** still ends the attempts at earlier revisions, which do not know those locks. Found by reading, and not run.

## Measured

| Run | Result |
| --- | --- |
| A hub with 3,000 deferred links, of which one is blocked and ten are contradictory. Real processes on four cores, reference WAN. | The other 2,989 bound 14.9, 16.6 and 17.0 s after the neighbours' processes were started. Starting took about 10 s of that in the first run. |
| The stream run on 0.7.0, five seeds for each obstacle | It reports 3 to 5 of the five, for all six obstacles. |
| The stream run on 1,000 fresh seeds | In 4 the hub saved before its neighbours were in force, which the run now waits for. |
| The same on 1,000 further seeds | One fails. In seed 94000832, the checkpoint of the first night stalls for 65 s, before any obstacle is saved. 0.7.0 fails that seed too. The cause is not traced. |
