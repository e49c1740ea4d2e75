# Protecting channels after a silent rollback

## Problem

A snapshot of a coordinator's whole file system looks like an ordinary change of leader. Until a member that applied a lost epoch connected, a
neighbour could be `solved` on a channel that an offline member had been told to use. That breaks P12. A checker's exemption hid it in 112 of 100,000 seeds.

## Options

| Option | Outcome |
| --- | --- |
| Treat every new leader as a recovery | Rejected by estimate. Every failover would unverify every link, pin the cells beside offline members, and make their neighbours `incomplete`. |
| List every neighbour that has not synced with the new leader | Rejected by estimate. It pins nothing, but nearly every hub has an offline neighbour. |
| List an unseen neighbour only after a commit beside it | Rejected earlier. It misses a member that gave up its channel in a lost epoch and never heard of that. |
| List it after a commit, a stored vote, or a restart | Chosen. |

The argument: whatever a lost epoch gave the offline member fits its neighbour's end in that epoch. A neighbour that applied such an epoch reveals
the rollback. Otherwise its end can differ only if it commits now, if a lost epoch committed a vote that it still holds, or if its disk went back too.
A process that has kept running cannot have had its disk replaced. Each of the three cases is a safeguard in `models/recovery.pml`, and Spin finds a
violation without it. [Protocol](../../docs/recovery.md#cold-starts) has the rule.

The listing has to be in the epochs that it concerns, because an epoch's answer never changes. The leader therefore withholds a doubtful member's updates
until it has decided, and tells it that it has no result for the epochs in between.

## Measurements

One run each, in the simulator. The workload is `medium` with 1,000 operators and seed 1, of which 10 are offline, with a delay of 10 ms.

| Event | All running agents answer after | `incomplete` of 990 |
| --- | --- | --- |
| Failover | 2.1 s, the simulator's reconnection delay | 0 |
| Restart of the leader and of every agent | 4.6 s | 47, and 0 within 2 s of the return of the 10 |

An addition has no further message, round trip or fsync. Its latency on real processes was not measured again, and nothing was measured at 20,000
operators, where a restarted member beside an offline neighbour waits up to 14 s for its first update. A running member with a vote did too, until
[the seventh review](../reviews/design-review.md#seventh-review-the-fixes-of-050) bounded that to 4 s and measured the leader's cost.

| Seeds | Unprotected channels without the rule | With it |
| --- | --- | --- |
| The loss mix, with two thirds of the lost registries rolled back silently | 3 of 500 | 0 of 3,500 |
| The same, and each member that applied a lost epoch goes offline or gets an old disk | 3 of 120 | 2 of about 5,000, see below |

## Costs

- After any change of leader, a new share with a name that is not in force is `incomplete` until that name has channels, because it may have joined in a
  lost epoch. Before, only a constraint on such a name was.
  No sound way to narrow that was found. The name may have joined in a lost epoch and be offline for any time, and its invitation is lost with the same
  snapshot. Only a member that was in force before every change of leader, and never restarted during one, could be exempt.
- `core` grew by about 75 lines. The first version had a module of its own and 37 more.

## What failed

| Finding | Cause | Rule |
| --- | --- | --- |
| `--losses` 2006001073 at 238dcc6: a past epoch was `solved` | The check ran once in each term, and the disk was replaced after it. | It runs for each new session. |
| `--faults` 2007001326 at e7436f2: a reported epoch became unknown | The fix above let a delayed sync of an earlier start cause the check. | An agent keeps the results that it had applied. |
| An upgrade from 0.1.0 or 0.2.0 listed an online member | A converted record does not name the vote of its state. | The leader takes the vote from the log. |

Not covered: a member whose disk was full and is then replaced within one term is not checked again, because it may have reported epochs from memory.
Conversely, if the first write after a failover fails beside an offline neighbour, the epoch that the agent gave from memory can later answer 404. The
leader cannot tell that restart from an old disk. Chaos run 4000000042 at 5acc621 showed it. The read whose own fsync fails is now repeated on the rebuilt agent, whose `Sync`
tells the leader of the failure first. The simulator's driver had never answered that read, so no seed could find it.

Two of about 5,000 seeds of the harsher mix still fail the check. The registry and the disks of both ends went back to one consistent state, so no
surviving disk held a lost epoch. Both members are online and are given that state, but one is released a batch or two after the other, and has no result
for the epochs in between. Confirming a member only at its release would close that. It was rejected by estimate: after a restart of everything, every
member would wait for the last, and the channel on the air still changes only when its operator reads it.

`tests/core/test_silent_rollback.py` has that case as an expected failure: n is `solved` 3.5 s before m answers, because m waits for an offline neighbour. Releasing all restarted
members in one batch was rejected on reading. It has the same cost, and a running neighbour or one that returns later still has a result for the epochs that m lacks. A third member that knows a lost
epoch does start a recovery, which another test shows. It holds neither end's lost channels, so both keep the earlier ones.

Waiting only for neighbours that have not connected, but listing also those that are not released, was built (12 lines) and rejected. It passes that test, and fails its mirror image, which passes
today: if n waits and m does not, m lists n and so lacks the first epoch, for which n later has a `solved` result. It also costs every staggered restart. In a star whose members all return within 3 s,
two of three leaves answered 404 and then `incomplete`, where all epochs are `solved` today. 5 of 500 fault seeds failed P1's check of `unverified`, as did two tests of cold solves.

A full disk no longer hides a lost epoch's channels, because an agent [gives only those that it has stored](recovery-by-copying.md#channels-that-are-not-on-disk).
