# Who forced a retuning

Status: built. [docs/disputes.md](../../docs/disputes.md) describes the behaviour.

## Decisions

- **The agent names the direct neighbour, and the cooperative names the initiator.** An agent compares a link before and after its commit, and needs no message. Telling it the
  initiator would disclose to every retuned member who changed something several links away.
- **The archive is part of the registry.** It is written in the epoch's own transaction, so a failover and a backup need no code. A file on each replica would miss the epochs of other leaders.
- **Rows are packed into compressed pages**, because a new leader decodes every other row. A page is decoded only for a lookup.
- **Age deletes at most one page for each new page**, so a leader whose clock is years ahead cannot empty the archive.
