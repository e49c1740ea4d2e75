# A cold solve that survives its members

## Problem

In 0.3.0 a cold solve was one fate for 20,000 members. It started again when a member that had been offline returned, when any peer timed out, when any member aborted and when
a member was revoked. A disconnection also withdrew that member's vote, so with a restart every second there was rarely a moment with all votes present.

The unexplained restart at an age of 128 s fits the peer timeout, which was 32 s and doubled with each retry. In the simulator, one member whose frames are lost restarted 0.3.0's
solve at ages of 32, 65 and 255 s. The run itself logged no reason, so this is not proved.

## Options

| Option | Why not |
| --- | --- |
| Wait for each member to return | Somebody is always down. |
| Fix each member's channels as soon as it goes offline | Each fix disturbs its neighbours for about a second, so the search never comes to rest. |
| Let neighbours decide alone whom to fix | All neighbours of a member must agree, and only the leader knows whether its vote exists. |
| Tell only the neighbours, through presence | It needs two more presence states, and misses the non-neighbours that exchange nogoods with the member. |
| Keep stored votes, and let the leader detach a member only if its vote is needed | Chosen. |

A vote is on its sender's disk until the leader has answered its withdrawal, so it stays valid without a session. After a restart, the first `Sync` lists the stored votes, the `Update` names the one that
is kept, and the agent resumes from its values. A newer saved revision or band plan withdraws a kept vote, because it may lock a cell.

The list of detached members goes to everybody, at most once a second. Members that were offline at the start are listed only when they return, so 1% offline costs nothing.
An agent that searched with a detached member restarts its search from its candidate, which its peers handle like a process restart. The search needed no change.

## Measurements

`python -m benchmarks.restarts`: 20,000 `medium` operators on four eight-core machines with the reference WAN. Quiet and disturbed solves alternate on one cluster. Times are in seconds, until
the last agent's report, with the leader's decision in brackets.

| Version | Downtime | Quiet | A restart every second | Members left out |
| --- | --- | --- | --- | --- |
| First, seed 1 | Process start | 7.8, 7.8, 7.6 | 10.9, 10.8, 10.0 (6.6, 6.7, 5.4) | 4, 3, 1 |
| First, seed 2 | 10 s more | 6.7, 7.5, 7.8 | 42.3, 25.1, 44.0 (29.0, 12.7, 30.8) | 34, 18, 36 |
| Links kept, seed 2 | 10 s more | 7.1, 8.7, 7.6 | 22.3, 28.9, 25.4 (9.5, 16.1, 12.5) | 14, 22, 16 |
| Links kept, seed 3 | Process start | 8.1, 8.4, 9.0 | 11.3, 10.5, 10.0 (6.6, 6.1, 5.6) | 2, 2, 2 |

With a long downtime, the last report comes from a member that was down at the decision, 12 s later. The decision still takes two to four times its quiet 4.3 s, because each member that
goes down before it has voted costs the 4 s timeout and a search of its neighbours.

The first version restarted an agent's whole part in the attempt. A hub then fixed every neighbour that happened to be offline, which outdated their votes, detached them and restarted the next hub.
"Links kept" restarts only the search. With it, an agent also names an offline peer as soon as it has moved a cell that this peer's vote assumes. The two were not measured apart.

A first solve of `town-disk` with a restart every second stayed one attempt for the 280 s that it ran, and was undecided then. With `--current` and the largest hub paused, a cold solve took 12.7 s and left out six members.

## Faults that the simulator found

| Seed | Cause |
| --- | --- |
| 523103898 | A new leader ignored requests to detach a member that its predecessor had removed. |
| 523001060, with losses | A restarted search reused its engine, and with it the version numbers of subscriptions that were in flight. |
| 533103495 | A retransmitted nogood about a detached member's tentative channel was resolved with its committed one. Such nogoods are now dropped. |

## The first solve of a test cluster

It had its own attempt kind, and its own refutation rules in five files of the leader. Its members now join in an ordinary cold solve, at their saved revisions.

`chanmesh run` must still report every line of a contradictory scenario as `unsatisfiable`. The ordinary rules could refute one owner only after a second search had solved the rest, which for a
nearly satisfiable instance is as hard as the first. If the launcher wrote those lines itself, they would not be the agents' answers, and `chanmesh explain` would have nothing to show. That
one rule therefore remains, in `testing/held_leader.py`, and the production leader keeps only the flag that makes members wait.

On `cold/medium` of the matrix, seeds 1 to 3 and alternating, the first solve took 7.5, 7.4 and 6.5 s before this change, and 6.6, 6.7 and 6.7 s after it. Start-up took 28 to 29 s in both.

## Changes during a cold solve, beside a fixed or a silent member

A fault test once saw a cold solve of 12 operators take 69 s and name healthy members as unanswered. Random scripts of the same shape (a cold start, a paused
and a frozen member) showed nothing in 120 runs without edits. With 10 to 80 edits, 4 of 150 named a healthy member. That run left no trace, so these causes are only likely for it.

| Cause | Fix | Effect by itself |
| --- | --- | --- |
| An edit invalidates a nogood. Beside a fixed member, the resulting empty nogood counted as blocked, and its author was detached. | It is retracted like any other, once for each epoch. Unlimited retractions would loop on contradictory states in force. | 1 of the same 150 |
| The repeated votes after each change postponed the stall timeout for a connected member that never votes. | A member that has no vote at two checks, 30 s apart, is detached. The second is at the 8-minute deadline, or 30 s later if members still search. Detaching it at once failed the test of a clock jump. | With a change every 10 s, 500 s instead of no verdict in 1,000 s |

In the remaining run, a neighbour had fixed the member at the start of its search, and a search cannot release a fixed peer. That is a stated limit.
