# Recovery by shared records

Status: decided and built. It replaces [recovery by copying](recovery-by-copying.md). [Cold starts](cold-starts.md) is the leader's half, and [the manual](../../docs/recovery.md) has the rules.

## Problem

In 0.6.0 the registry held a hash of each member's shared state, and recovery guessed what had been hashed from the neighbours' copies. It inferred an old disk
from missing links and from dates. That took 2,600 lines in 18 files, and a header with 40 fields that seven modules wrote. Four passes each fixed about 45 finds
without shortening the list. Of the 112 expected failures, 86 were about recovery, and 54 were wrong answers, lost data or violated consent.

| Cause | Tests | Wrong |
| --- | ---: | ---: |
| The shared state is stored nowhere else, and is inferred from copies | 13 | 10 |
| An old store is inferred from absences and dates | 24 | 2 |
| Doubtful or withdrawn consent still acts | 8 | 6 |
| A restart of the coordinator looks like a rollback | 10 | 6 |
| Mixed releases, or an upgrade during a recovery | 10 | 7 |
| No copy survives, or none is online | 16 | 14 |

## Options

| Option | Outcome |
| --- | --- |
| Store the shared state itself, sealed, and freeze a member whose store may be old | Chosen. Spin finds no violation with 3 faults and 2 changes (268 million states, with hash compaction). |
| The highest (incarnation, counter) wins | An old disk that saves once outranks the true state. The model fails with one fault. |
| Suspend a lost member's consent | The neighbour then moves onto its channel. The model fails with one fault. |
| A row for each link end | 70 MB for 20,000 members and 367 MB for 100,000, against 16 and 80 MB with pages. A failover reads all of it. |
| Freeze every restarted agent beside an uncertain record | It would cover exclusion E2, but intact members would need their operators after each restart. |
| Signatures, or a hash chain | Members do not lie, and epoch numbers already show a fork to a witness. |

## What the implementation changed

| Part | Built | First idea, and why not |
| --- | --- | --- |
| Dating a stamp | The leader dates it. An adoption also adds the stamps that it was shown to the store's table. | An epoch inside the stamp fails when a disk returns, saves in a partition, and is replaced again. The leader's date alone fails too: a save is dated after the latest epoch, so it stayed foreign after the freeze. |
| A save that the agent repeats for a band plan | It keeps its stamp under the next number. | With a new stamp, each plan would have made every earlier backup old, and frozen its member. |
| The stamp that a neighbour keeps | That of the peer's record. | With the vote's own id, a vote that changes only links would later freeze an old disk that holds the right state. |
| Pages | Linear hashing, so a further page takes its peers from one other. | A power of two rewrites all pages whenever a hub's degree crosses it, in either direction. |
| Earlier terms without a record | They come with the neighbour's handshake, before the joint vote. | The design assumed none. An accepted distance would then have stopped binding, although its copy survives. |
| A neighbour of a frozen member verifies its link | Both send their ends, and the leader compares the digests. | Verifying from the frozen member's message alone lets a delayed message undo a later removal. |
| The links of an adopted record | The member also pins each name that the registry has no record of. | The first version took only the links that the leader named. After a lost registry, a replacement could then move beside an offline neighbour. |
| The draft | A copy with a stamp that the store lacks always wins. | Comparing epochs ignored the very copy that had revealed the old disk, because that store had since applied later epochs. |
| Epochs between a cold start and the answer | An intact store keeps their results aside. They take the answer's listing, if the registry had this state all along. | Answering 404 lost epochs at each restart of a single coordinator. Filling them in always gave channels that those epochs did not have. Listing every neighbour after a second cold start changed a `solved` that another disk had given. |
| Link updates of an earlier release | The converting agent opens them with the old key. | Letting them fail needs no code, but turns a past `solved` into `incomplete`, and loses the consent that format 1 implied. |
| A converted store | It uploads its record under a new stamp. | With the old vote's id, a backup of format 1 could resume with other derived consent than the live store. |

## What stays unsolved

- **Two members without a state whose documents contradict each other** both stay `blocked`. Deferring one automatically would give a verdict, but might move it
  onto the other's unknown channels. The right answer wins over completeness, and `apply --defer-offline` is the way out. Five of the first 120 loss seeds end there.
- **A proof cannot use two operators' constraints on one frozen cell,** because the frozen member would have to search. The change is `blocked` until the replacement commits.

## What a record gives the neighbours

A member without a state sends each neighbour its recorded end, with the record's stamp. Neither use needs a rule for when that copy expires.

- **A vote can fit that end.** It names the stamp, and the leader compares it at the commit. So two members that lost their disks together need not wait for each other's operator.
- **A relaxed search keeps the constraints on its cells.** Each cell becomes a local cell, whose list is the channels that the constraints allow at all. The step checker already reads a
  foreign cell as having any channel, so it is unchanged. The frozen member confirms the constraints from its record, and so takes part in the proof, which its replacement can end.

## Measurements

One core of the shared 32-core machine, a hub with one shared cell and one constraint for each neighbour. The first two columns are medians of 50.

| Neighbours | A vote's head | Its head and one page | The whole record | Opening it | Size |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 64 | 26 µs | 0.15 ms | 0.3 ms | 0.5 ms | 1.3 kB |
| 3,000 | 34 µs | 0.33 ms | 12 ms | 16 ms | 45 kB |
| 10,000 | 46 µs | 0.34 ms | 44 ms | 110 ms | 140 kB |

A head adds 278 bytes to a vote. The stamp's row is part of the vote's transaction, so a change still takes one fsync. The header has 13 fields instead of 40.

The new random stream also exposed an older delay. A member that crashed before its first frame of a cold solve left its neighbours waiting for the 16 s retransmission,
in 8 of 24 seeds of 0.6.0's test. A first frame from a session that began after the attempt now triggers it at once: 0 of 16 seeds.
