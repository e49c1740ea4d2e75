# What an attempt keeps across restarts

Three finds showed that a restart discarded a search. The test for the options was a simulated chain of 161 operators, 0.1 s apart, which takes 16 s.
Agents are stopped for 2 s when it has reached the 130th.

## What is stored

| Stored | When all 161 restart |
| --- | --- |
| Only attempts with nogoods (0.7.0) | A new attempt. |
| Also the attempt, its age, its fixed peers and the own moves | The same attempt, but every move was undone: each agent saw its neighbours on their committed channels. |
| Also the moves of the peers | The chain reversed from both ends, because inherited priorities were lost. |
| Also the priority | A few agents had not synced their last state. Their restorations travelled along the whole chain, which took as long as the search. |
| **Also written with each vote's fsync** | The search goes on from its front. |

An agent that loses a move, because it had searched for under a second, can still start such a wave. The attempt is kept.

**Cost.** One more fsync for each agent whose search lasts over a second, and for the initiator one whenever the age has doubled. Shorter attempts write
nothing more, and batches and cold solves only add to rows that they write anyway. A change whose needed neighbour has just gone offline is reported as
blocked later, by up to the attempt's age. The first frame to each peer has one more number.

## The age

A start time on the wall clock would be exact, but one wrong clock would make every young attempt wait 5 minutes for an offline peer. A relative age
misses the transit, which is nearly all of a chain's time, so each hop adds 40 ms. The stored age is rewritten when it has doubled.

## Reports about a returned member

A report could carry the number of the sender's last update. That does not cover presence, which reaches the sender on another path. The leader instead
ignores reports for 8 s after a return, which is below the time that a neighbour needs to time out a connected peer. A member that reaches the leader
but not its neighbours is detached up to 8 s later.

## On real processes

One run each, under the reference WAN, on three cores of a loaded machine.

| Fault | Before | After | Without the fault |
| --- | --- | --- | --- |
| The initiator of a chain of 400 is killed | 47 s | 29 s | 29 s |
| The host of 15 participants of a refutation is killed | 32 to 38 s | 21 s | 22 s |
| The largest hub of a withdrawal among 2,000 is down for 8 s | over 260 s | 83 s from its return | 56 s |

The columns "Before" and "Without the fault" are the tester's runs. The hub's regions are not stored, and its neighbours restart theirs when it is detached.
