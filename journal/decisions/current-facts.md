# A start needs current facts

Status: built.

## The problem

A constraint under standing consent binds without the consenting agent's vote. An agent that had once heard from a leader took its links for current,
so a minute into a partition its hook started a cell on a neighbour's channel.

## The decision

A shared cell starts only within 0.5 s of the leader's answer to a sync. Any sync serves, so an agent that has just voted needs no further one.
If no leader answers within 1 s, the agent asks each neighbour that the cell is shared with. A link changes only with a vote of one of its ends,
so an equal digest and no open vote show that it is current. A read of the cells' states makes the same check, for the person who retunes by hand.

| Option | Outcome |
| --- | --- |
| Start only while the connection to a leader stands | Rejected. A silent partition is noticed only after seconds, and the neighbour's commit does not wait for that. |
| A commit waits until the consenting agent has heard of it | Rejected. An offline member would delay its neighbours (P8). |
| A lease that idle agents renew | Rejected. It costs the leader a sync per member and lease, and the commit would still have to wait for it. |
| Ask only the leader | Rejected. No swap or window would proceed during an outage of the coordinators. |
| Ask only the neighbours | Rejected. An offline neighbour would stop every start of the cells that it shares. |

## Costs

- A start that follows no recent sync takes one more round trip. With `benchmarks.clearance --pairs 10 --rounds 8`, one run each on four shared cores, the median
  from the epoch to the neighbour's run rose from 0.11 s to 0.20 s, and to the initiator's from 0.19 s to 0.28 s. In a swap, they rose from 0.53 s to 0.57 s and from 0.51 s to 0.70 s.
- While no coordinator answers, a cell waits for every neighbour that it is shared with and that is offline, has left, has restarted, or has an unanswered vote.
  An agent that no leader has answered since its start cannot rule out an old store, and sends no reports, so its answer would be worth nothing.
- A constraint that binds between the answer and the order is not seen. The air checker allows 8 s for that, which covers the oldest answer that an agent accepts on an ordinary link.
- The protocol has two new messages, `LinkQuery` and `LinkAnswer`.
