# Who forced a retuning

Status: built. [The manual](../../docs/operations.md#settle-a-dispute-about-a-retuning) describes the behaviour.

## Decisions

- **The agent names the direct neighbour, and the cooperative names the initiator.** An agent compares a link before and after its commit, and needs no message. Telling it the
  initiator would disclose to every retuned member who changed something several links away.
- **The archive is part of the registry.** It is written in the epoch's own transaction, so a failover and a backup need no code. A file on each replica would miss the epochs of other leaders.
- **Rows are packed into compressed pages**, because a new leader decodes every other row. A page is decoded only for a lookup.
- **Age deletes at most one page for each new page**, so a leader whose clock is years ahead cannot empty the archive.

## Measured

`python -m benchmarks.administration` times this, the [observation mode](observation-mode.md) and a [withdrawal](withdrawal-by-deadline.md) at a hub with 5,000 constraints and
3,000 neighbours. This is one run, with all 3,001 agents on two cores of a loaded machine, so the steps that every member takes are limited by the CPU.

| Step | Time |
| --- | ---: |
| `get conflicts` with 66 conflicts, `get retunings`, `cooperative epoch N`, the cells that a withdrawal affects | 3 to 4 ms each |
| A change in the observation mode | 147 ms |
| A neighbour's change that moves the hub | 99 ms |
| The first night in the observation mode | 20 s |
| The cut-over, which moved 17 cells, each once | 22 s |
| Until the hub shows an announcement, and its cancellation | 1.5 s, 0.1 s |
| Until every member has voted on a plan without a schedule, an announcement, a cancellation | 13 s, 17 s, 14 s |
| From the start of a withdrawal until its last epoch, with 555 moves | 20 s |

A year of 2,000 epochs a day takes 11.3 MiB. Each epoch costs 11 µs, a new leader loads the archive in 31 ms, and a lookup takes 3 ms.
