# The leader at scale, and stuck changes

## Cost for each member

A one-off script fed `core.Leader` 200,000 members' messages in steps of 100, without a registry or a network. CPU seconds, one run
each, on a loaded machine:

| | Before | 162dcb2 |
| --- | --- | --- |
| A sync, or a vote | 4 to 7 µs | 4 to 8 µs |
| Longest step when a cold solve opens | 1.35 | 0.58 |
| Longest step when it is decided | 1.34 | 0.87 |
| Longest step of a nightly run | 0.89 | 0.21 |
| Status, which the coordinator reads once a second | 0.041 | 0.0001 |
| All votes of a long attempt of 200,000 changes | 16.6 | 2.2 |

- The cost of a message was already the same at 20,000 and 200,000 members, and a single change takes 0.2 ms at both.
- The check for splitting a long attempt visited every request in every step. Its interval now grows with their number.
- One step built every member's update before any left. A step now sends 5,000, so the total is about the same, but the first
  agents start sooner and the event loop can renew the lease.
- What remains of the decision is one record for each voter, which has to be in the deciding transaction.

## A partition of peers only

Operators that reach the coordinator but not their peers stay online for about 10 s, until the transports give up. An attempt that
reached one was silent, so nothing named a cause. The leader retried it three times with ever more changes, and then bisected,
one slice for each step.

| Option | Outcome |
| --- | --- |
| Shorter transport timeouts | An overloaded hub would be bypassed. Not tried. |
| Group votes by cause, and defer the groups that do not balance | Most changes meet at a hub, whose one vote joins their groups. Not built. |
| Agents answer a first frame within 0.45 s, and report one that has no answer after 0.85 s | Chosen. The report only selects whom to defer. |

Three more changes came out of the measurement:

- After the transports give up, both sides bypass each other, and the votes conflict. The leader knew which votes, but bisected.
  It now defers one end. Naming both ends of a mutual conflict kept them together for ever, which a new test caught.
- The other changes of a stalled attempt retry alone, because a newer one may stall it again. Rejoining operators always run
  together, so for them this repeated one attempt with the shortest slice for ever, in 2 of 900 fault seeds. They are exempt.
- A stalled retry ended before its grown slice, so it never yielded.

A one-off simulation cut 10 of 1,000 operators off from their peers under 10 additions a second, and marked them offline after
10 s. Latency of the changes in those 10 s by operators without a cut-off neighbour, on seeds 11, 12 and 13:

| | p50 | p99 | Peer frames in 10 s without a partition |
| --- | --- | --- | --- |
| 162dcb2 | 5.6, 10.0, 3.1 | 9.6, 15.9, 8.9 | 309, 297, 324 |
| 678ae4d | 2.3, 3.2, 2.1 | 3.9, 5.0, 4.1 | 317, 312, 350 |

Each new change that needs a cut-off operator still costs the others one slice. This was not repeated on real processes.
