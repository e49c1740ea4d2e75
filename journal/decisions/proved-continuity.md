# Continuity is proved by connections that no restart survives

**Problem.** A new leader may skip the cold start only if the registry has every commit that an earlier leader published. 0.7.0 assumed so after any outage under 3 s, which [a quick rollback](../bugs/coordinator/quick-etcd-rollback-is-trusted.md) breaks.

| Option | Why not |
| --- | --- |
| Send the epoch to the standbys with every commit, or let them watch the head or write a counter. | Each shortens the window to a network delay, and proves nothing. |
| Publish only after a standby has acknowledged the head. | It is a proof, but adds a round trip to every change. It also needs an agreed set of up-to-date standbys, and the only place for that set is the registry that may be rolled back. |
| Compare etcd's Raft term. | A snapshot from the term before repeats the number. The term also changes when one machine with both leaders is lost, which must stay a failover. |
| Compare each member's start time from its metrics. | A snapshot of a machine's memory keeps it. |
| **Keep one TLS connection to each member.** | Chosen. |

**Decision.** A replica notes its open connections, sends the leader a number, and gets it back after a fenced step. That replaces the guess that a fenced frame which arrived after a poll was also sent after it. Once it holds the lease, it sends a request on those same connections. If half of the members answer, every majority includes a process that has not restarted. The rule on gaps in the clocks stays, and can only end continuity: it covers a snapshot of a machine that runs both a replica and etcd.

**Cost.** The proof is one round trip to etcd, beside the read of the log, which needs at least two. On loopback with three members and an empty registry, over 50 elections, the proof took 1.1 ms at the median (at most 1.8 ms) and the read 6.2 ms (11.3 ms). Each replica sends each member two more small requests a second. A leader that fails while most of etcd restarts now always causes a cold start. The loss of one member and a rolling restart do not.

**Limits.** One etcd member that is rolled back by itself breaks Raft's assumptions, and the proof rests on them. A proxy that keeps its client's connection across a restart of etcd hides that restart unless a probe fails meanwhile, so `--etcd` names the members themselves.
