# The registry and the replicas

All figures are from one 32-core machine whose load average was 27 to 60 from other work, with etcd 3.4.23 (three
members, mutual TLS, loopback, one disk). They are pessimistic and noisy.

## Problem

The leader core needs three things: an atomic commit that fails once another leader exists, a linearizable check that it
still leads, and all rows at the start of a term. A cold solve commits 20,000 rows at once, and a change commits about a
dozen. etcd allows 128 operations per transaction and 1.5 MiB per request, and keeps all history until it is compacted
(`etcd --help`; etcd.io/docs/v3.4/dev-guide/limit). After a timeout, a client cannot know whether a write was applied
(the "API guarantees" page).

## Layout in etcd

| Option | 20,000 rows of 100 bytes | Verdict |
| --- | --- | --- |
| One key per row, 127 per transaction | 2,174, 2,252, 2,327 ms | Slow, and not atomic without a second mechanism on top. |
| One log entry per commit, 512 KiB chunks in sequence, then a pointer swap | median 410 ms (199 to 622, 7 runs) | First version. |
| **The same, four chunks at once** | median 179 ms (86 to 381) | Chosen. |
| 256 KiB chunks, eight at once | median 193 ms (93 to 551) | No better. |

The last three were timed alternately. Nobody but the leader reads rows, so etcd needs no key per row. Small and large
commits then share one code path: a small one is a single transaction with one chunk. When the log exceeds the state's
size or 1,000 entries, the next commit holds the whole state, deletes the log and compacts etcd's history.

`python -m benchmarks.registry`, 10,000 epochs of two commits each, before the chunks were concurrent:

| | commit p50 / p99 / max | fence p50 | load | file size at every 2,000 epochs |
| --- | --- | --- | --- | --- |
| SQLite | 0.9 / 12 / 334 ms | none needed | 24 ms | 8.5 MiB, constant |
| etcd | 5.1 / 36 / 784 ms | 1.4 ms | 244 ms | 11.5 MiB, constant |

The cost is that one commit in 1,000 rewrites the whole state on the critical path. A background snapshot would remove
that, for a second writer and a second pointer. At 0.1% of commits it is below the 99th percentile, so it was not built.

In SQLite, sorting the rows before a large insert cut its CPU time from a median of 109 ms to 89 ms (nine runs each).

## Unknown outcomes

The plan was to step down after any failed commit. But the death of one etcd member fails whatever request is in flight,
and a new term makes 20,000 agents send a `Sync`. Instead every write compares the lease key's creation revision and the
value of `head`. A late duplicate then fails, and a retry that finds its own `head` knows that the original succeeded.
The leader steps down only when the outcome is still unknown after 6 s. Safety never depends on the lease's timing.

A new leader deletes chunks above `head`. Otherwise a shorter commit with the same sequence number would be read back
with an interrupted commit's later chunks appended.

## Relaying and failover

Replicas hold the TLS connections, validate frames, and pass one batch per event loop iteration to the leader. One
registry round trip serves all the events that arrived during the previous one. With 20,000 connections on 19 replicas
(`python -m benchmarks.control_plane`), the leader process used 0.78 s of CPU for a nightly run, or 13 µs for each of
its 60,000 messages, core included. That is below the agents' own cost, so the messages are decoded and encoded again at
the replica instead of being forwarded as opaque bytes.

- **The lease is 4 s.** etcd's minimum is 2 s, but one step with 20,000 votes blocks the event loop for a large part of a
  second. Revoking the lease as soon as a follower's connection is refused would save about 4 s after a kill. It was
  rejected: one follower behind a rejecting firewall could depose every leader.
- **The directory is in the registry.** The first design seeded a new leader from its replica's copy, with a settling
  period. Storing each member's address in its row is simpler, and also covers a restart of the only coordinator.
- **A lost replica's operators stay online for 4 s**, so a rolling restart changes nobody's presence.

`python -m benchmarks.failover`: 20,000 real agents, three replicas, the reference WAN, ten changes a second, and the
final solution verified. The time runs from the fault until an epoch covers a change that was submitted after it.

| Fault | Seed 1 | Seed 2 | Slowest change |
| --- | --- | --- | --- |
| None | 0.5 s | | 1.0 s |
| Leader killed | 6.5 s | 6.6 s | 7.1 s |
| Leader paused | 6.7 s | 6.9 s | 7.2 s |
| Leader stopped with SIGTERM | 2.3 s | | 2.6 s |
| Busiest follower killed; stopped | | 1.9 s; 1.1 s | 2.4 s |
| etcd's leader killed | 3.4 s | | 4.1 s |
| etcd's leader paused | | 2.0 s | 2.2 s |

With one connection per agent (two runs, on 19 and 20 replicas, no delay, agents without neighbours), a nightly run with
all 20,000 voters was decided 5.9 to 6.0 s after the leader was killed, and 6.1 to 6.2 s after it was paused. The third
fault, SIGTERM, took 3.7 to 3.9 s but left out 53 and 83 agents. That matches the share that would first try the replica
that was still paused, and wait 4 s for its handshake.

## Heartbeats

A replica pings a silent host each second and closes after two more ticks. A stopped agent was offline after 2.4 s. An
idle agent used 0.04% of a core over 30 s, and the busiest replica, with about 1,000 idle agents, 7%.

A fixed timeout cannot tell a dead host from a starved one. A heartbeat thread would need a second connection, because a
TLS object belongs to its event loop. So a host reports when its own timer runs late or its CPU use is high, and gets up
to 12 s more. The cost: an agent that was stopped a second and a third time, 8 s after each resumption, took 6.7 s and
8.7 s to count as offline. A killed process closes its socket and is offline at once.

## Failures on the way

- The first run with 20,000 connections never finished connecting. An exception on a closed transport had ended the
  handshake queue of two processes. The client's constant 4 s handshake timeout also made it discard handshakes that a
  loaded replica was about to finish, so it now doubles with each failure. Both were changed before the next run, so
  their separate effects are not known.
- At the `warn` level, etcd 3.4 logs one line per gateway request when client certificates are on.
- The test cluster chose free ports and released them before etcd bound them. Twice another socket took one. The
  reservations are now held for the cluster's lifetime.

## Confirming the lease without a read

`confirm` read the leader key. etcd before 3.4.42, 3.5.28 and 3.6.9 can serve a stale read after a pause
(etcd-io/etcd issue 20418), so a deposed leader could answer with an old epoch. Requiring those versions would exclude Debian's
packages. A transaction of comparisons alone is no help: etcd serves any transaction without a write operation as a read. `confirm`
now deletes a key that never exists, which goes through the Raft log and creates no revision. Its median rose from 2.3 to 3.3 ms
to 4.3 to 4.8 ms. The tests pass on 3.4.23, 3.5.16 and 3.5.30, the newest in Debian; conda-forge had only 3.4.16.

## Cleaning the log instead of snapshots

A snapshot every 1,000 commits blocked that commit, which at 500 changes a second is every few seconds. A background snapshot would
need a second log and a new format. Instead, each commit rewrites the oldest thousandth of the rows, which keeps the format.
`python -m benchmarks.registry --epochs 2000`, 20,000 rows, three alternating runs on a loaded machine:

| | commit p50 | p99 | max | load |
| --- | --- | --- | --- | --- |
| snapshots | 4.1 to 4.6 ms | 6.1 to 12.0 ms | 100 to 144 ms | 78 to 89 ms |
| cleaning | 5.3 to 5.7 ms | 9.3 to 12.0 ms | 20 to 34 ms | 112 to 137 ms |
| SQLite, unchanged | 0.4 to 0.7 ms | 1.4 to 4.0 ms | 8 to 16 ms | 25 to 29 ms |

Cleaning costs 1 ms on each commit, and removes a stall that grows with the number of members.

## The leader at 500 changes a second, and its failover

With 4,000 operators in 8 processes, three replicas on etcd and the reference WAN, 5,000 additions in 10 s took 892 steps. The leader's
process used 5.05 s of CPU, of which 1.84 s in steps: 0.37 ms for each change. A step waited 11 ms for etcd, against 7.5 ms at ten
changes a second. A vote waits for the commit in flight and then for its own, so the leader adds about 20 ms. Overlapping commits
would save a third of that and complicate the fence, so the driver stays serial. The additions had a median of 0.26 s and a p99 of 2.7 s
on a machine with a load of 35; the leader's 13 ms cycle does not account for that tail. With one coordinator on SQLite, at a load of
up to 47, a step waited 6 ms and the process used 5.03 s of CPU; the additions had a median of 0.46 s and a p99 of 5.5 s.

At 20,000 operators, on 16 cores of a machine with a load of up to 51, the slowest addition took 2.8, 3.8 and 3.8 s when the leader
was killed, and 6.5 s when it was paused, which adds the 3 s lease. At 4,000 operators, a kill cost 1.15 s. In isolation, a new leader
needs 0.56 s of CPU for 20,000 members: 0.15 s to decode the rows, 0.05 s for the directory, 0.09 s for attachments and 0.27 s for
the first syncs. The remainder is probably the test topology, in which a third of the agents must prove their keys again one by one.
A 2 s lease, etcd's minimum, was not tried: one renewal that times out would leave half a second of margin.
