# Checkers that follow from the clients and the faults

Status: built. [The list of exemptions](../reviews/checker-exemptions.md) is kept apart.

## Problem

In 0.6.0 the simulator's oracle was not independent after a lost disk. Several histories of a constraint could be right, so the recorder copied the
earlier terms from the agent, and wrote them into revisions that past epochs already held. A further checker of 223 lines audited that copy, with eight
exemptions of its own, and skipped every link after a lost registry.

A design review showed what that hid. With `SupersededLog.adopt_entries` disabled, let b accept distance 3, and let a edit it to 2 and then 1. Lose a's disk and the
registry, and move a onto b's channel. Both then use channel 5, b is `solved`, and no checker reports it.

The review found three more gaps:

- The check of lost consent was skipped in any run with a rollback, which was 60 of 147 loss seeds.
- The simulator saved through an unguarded method, always as confirmed, and its leaders never got the member names that production gives them. Seeds
  therefore tested another recovery than the one that shipped. One dropped seed still failed, and passed only with those names.
- There were about 60 exemptions, and at least 12 were only in code.

Random seeds were a weak search too. Four rounds of fixes each found about 45 further sequences of losses, mostly by hand.

## Options for the earlier terms

| Option | Why, or why not |
| --- | --- |
| Copy them from the agent, and audit the copy | This was 0.6.0. The audit needs the same inference as the product, and grows an exemption with each fix. |
| Take them from all writes, as if no disk were lost | Independent, but wrong: a save that was never in force vanishes with its disk, and nobody can know its terms. The history checker does this, because its load rarely meets the case. |
| Model each disk and each copy exactly | A second implementation of recovery, with the same bugs. |
| **Two bounds** | Chosen. |

A frozen member's document can continue any save from the last one of which a copy survives. Terms that all those saves have *must* bind, and terms
that none has must not. Solutions are checked against the lower bound, and refutations against the upper one. Without a loss the bounds are equal. Whether a copy
survives follows from the faults and the reads. When a later fault destroys the last copy, only later epochs get the weaker bound, so no recorded epoch changes.

The review's steps now give three violations: P1, P11 and P12.

## Exclusions in place of exemptions

`fault_model.py` decides E1 and E2 for one save. A save counts as heard once a read that began after its acknowledgement has ended, or an epoch covers it.
Deciding that from the leader's `Update.saved` would be narrower by about one message delay, but a leader that never recorded a save would then excuse itself.

E2 is narrower than in the design. It does not apply if the registry's copy has a revision in force that the store lacks, because the stamps then show the old store.

Two inputs remain that are not a client's. The decisions are read from the registry's transactions, with the channels of the votes that they name: no
client can read a frozen member's fixed channels, or a move that its member never heard of. The checker of nogoods reads the premises inside an attempt.

## The sweep

| Option | Scripts | Why, or why not |
| --- | --- | --- |
| Every interleaving | over 10^10 | 3,615 fault sequences, times about 40 saves in each of four gaps, before outages and timing. A script takes 0.2 s. |
| Random seeds alone | | They stay, for large instances, band plans, revocations and lossy networks. They give no count of what was covered, and a failure is a trace of thousands of lines. |
| **Every fault sequence, with drawn interleavings** | 6,135 a seed | Chosen. A failure is minimized to about five steps, which run from the command line. |

[Fault testing](../reviews/measurements-before-0.7.0.md#fault-tests-of-early-070) has the results.

## The review of these checkers

A reader who had not written them seeded further bugs, and found six gaps. The worst hid a lost store that never reports: a filter for operators whose
every file the band plan refuses took its condition from the agent, and so dropped that member from each snapshot. One undetectable rollback also excused
its member for the rest of the run. Five gaps are closed, two of them with their seeded bugs in `test_sweep.py`. The sixth is now in the list of exemptions.

## Wrong guesses

- **That uniform events would do.** The first generator drew saves, outages and faults independently. It caught 12 of 16 seeded bugs within 150 scripts, but not a
  leader that never starts cold. Every online member reads after each step, so a witness of the lost epochs was nearly always there. The generator now swaps the
  online and the offline members at a fault, interrupts commits, and pairs a withdrawal with a contradiction.
- **That the registry's rows are the truth of an epoch.** After a rollback, an intact agent answers for the cold epoch from its real neighbours' states, which that
  epoch's rows lack. The oracle now takes the state that each unreported member has stored.
- **That one confirmation on a disk must suffice.** A silently old store that was frozen takes a document before a leader can show it its age, and rightly asks again.
- **That a withdrawal holds from its fsync.** A vote may be on its way. The reply waits for a read, and so does the checker.
- **That two faults at one instant need no order.** A backup between them was then taken for an older one. Each step of a script now takes a millisecond.
