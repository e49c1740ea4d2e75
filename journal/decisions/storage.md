# The agent's store

**Problem.** A vote, a nogood and an acknowledgement each wait for a durable write. In production that is one fsync on the
operator's own disk. On one test machine, 20,000 agents share a disk, and the commits run beside a busy event loop.

All figures are from a shared 32-core virtual machine (ext4 without a journal, SQLite 3.40.1, Python 3.11). Except in the
first table, other jobs kept its load average between 30 and 70, so compare figures only within a table.

## Decision

One SQLite file per agent, in WAL mode with `synchronous=FULL`. A step's writes are staged in memory, where reads see
them. A commit is one SQL statement on one of four worker threads, and the agent does not step meanwhile. Writes that need
no sync wait 4 to 8 s for a commit that does, so most cost no fsync of their own. In a cold solve, votes wait
for a short commit queue ([host-cost.md](host-cost.md)).

## One fsync per file, or group commit

One 1.8 KB commit in each of 20,000 files, from 32 processes on an otherwise idle machine. Slowest process, second and
third round:

| Method | Wall s | CPU s per process |
| --- | --- | --- |
| **`FULL`, 4 threads** | 1.81, 1.89 | 0.72, 0.78 |
| `FULL`, 16 threads | 1.85, 1.98 | 0.83, 0.84 |
| `FULL`, 16 threads, normal instead of exclusive locking | 2.06, 2.07 | 0.83, 0.91 |
| no sync, then one `syncfs` per 125 files | 0.73, 0.94 | 0.08, 0.14 |

So the disk does about 10,000 commits a second, and more threads gain nothing. A cold solve of the medium workload made
41,000 commits, which is 4 s of its 8. The same test with 4 processes and 2,500 files, on the loaded machine, four rounds:

| Method | Wall s | CPU s per process |
| --- | --- | --- |
| `FULL`, 4 threads | 0.28 to 0.46 | 0.15 to 0.21 |
| the same, with 96 KiB of log written in advance | 0.20 to 0.35 | 0.14 to 0.21 |
| `syncfs` per 64 files | 0.24 to 0.31 | 0.05 to 0.07 |
| start write-back of 64 logs with `posix_fadvise`, then `fdatasync` each | 0.34 to 0.46 | 0.08 to 0.12 |

`syncfs` looked like a gain of a second or two, so I prototyped it in the agent: one thread per process committed up to 128
stores with `synchronous=NORMAL` and then called `syncfs`. **It failed badly.** On one running 20,000-agent cluster, at a
load average of 62 to 73, a cold solve took 14.1 s with an fsync per file and then 95.4 s with `syncfs`, at a mean commit
latency of 17 s. That is one run, and I did not isolate the cause. The likely ones are that `syncfs` also waits for every
other program's dirty pages, and that one thread waits for the GIL 128 times in a row. A durability path whose latency
depends on unrelated writers is wrong for production, and it helps only co-hosted agents, so the prototype was not kept.

Writing the log in advance gains about a quarter for 2 GB of disk at 20,000 agents. Also not kept. A store or log shared
by co-hosted agents was not tried, because they must keep separate stores. What remains is to commit less often.

A later test asked what a commit costs the disk: 7 processes, 4,200 stores, three commits of 1.8 KB each, on a busy machine.

| Method | Commits a second | CPU microseconds | Write requests, with flushes |
| --- | --- | --- | --- |
| **`FULL`, 4 threads** | 10,800, 11,700 | 490, 460 | 4.2, 4.5 |
| 16 threads | 12,700 | 490 | 4.3 |
| pages of 1 KiB | 11,100 | 460 | 4.2 |
| 80 KiB of log written in advance | 14,300 | 390 | 3.3 |
| pages of 1 KiB and 32 KiB written in advance | 14,200 | 400 | 3.2 |
| 80 KiB in advance, and a table without rowids | 12,200 | 410 | 3.4 |
| 16 commits without a sync, then `fdatasync` each | 11,400 | 310 | 4.3 |
| the same, with `posix_fadvise` in between | 7,300 | 390 | 3.8 |

Each file's inode is a write of its own, so no method gets under three requests. The best would save about 0.3 s of a cold solve on
one test machine, and needs writes to SQLite's log behind its back. None was kept.

## The GIL

The `sqlite3` module releases the GIL around each call, and a worker thread then waits a whole switch interval to get it
back from a busy event loop. Median ms for a commit of ten rows, beside a thread that computes:

| Commit | Main thread idle | Busy, 5 ms interval | Busy, 0.5 ms interval |
| --- | --- | --- | --- |
| `BEGIN`, `executemany`, `COMMIT` | 0.77 | 38.7 | 4.3 |
| **one statement** | 0.70 | 6.7 | 1.7 |

The statement inserts into a view whose trigger applies puts, deletes and prefix deletes. At first its parameters were one
blob and a JSON list of offsets. But `execute` also releases the GIL to count parameters, to count columns and to reset, so the
rows became hexadecimal literals in one `executescript`. The agent sets the interval to 1 ms.

Remeasured with one store in the process, that gain does not exist. Median ms of two rounds, beside a thread that computes:

| Commit | 10 rows | 3,000 rows | one row of 10 MiB |
| --- | --- | --- | --- |
| hexadecimal literals into the view | 2.5, 2.3 | 46, 34 | 181, 178 |
| **bound parameters into the view** | 1.9, 2.3 | 34, 36 | 59, 70 |
| `BEGIN`, a multi-row `INSERT` and a `DELETE` on the table, `COMMIT` | 4.2, 4.7 | 25, 25 | 63, 72 |
| `BEGIN`, `executemany`, `COMMIT` | 10.6, 10.6 | 952, 957 | 71, 62 |

So parameters are bound, in statements of up to 333 rows. The view stays, because it halves the time of the usual commit.

## Locking

SQLite's exclusive locking would refuse a second process and save two descriptors, and its gain above is within the noise.
But `chanmesh backup` could then not read a running agent's store. So locking is normal, and `flock` on the directory
refuses a second agent. An agent holds four descriptors.

## What the code assumes about SQLite

| Assumption | Checked by | Consequence |
| --- | --- | --- |
| With `FULL`, each commit syncs the log, and the first also the directory. | `strace`: three `fdatasync` calls for the first commit, one for each later one | |
| SQLite deletes the log of an empty database file. | `pagerOpenWalIfPresent` in its source, and its `wal4.test` | Creating the file without a sync, to start faster, could lose acknowledged commits. It is built under another name, synced and renamed. |
| A killed process can leave a commit that is readable and not yet durable. | reasoning: the log is written before it is synced | The log is checkpointed on opening, before the core can act on it. A second fsync would skip the pages of a failed one. |
| A leftover log is applied to whatever file has the database's name. | | `restore` removes the database, then the log, then renames the new file in. A test leaves a log behind. |
| A failed statement in autocommit mode leaves nothing. | tests with `max_page_count` and with `RLIMIT_FSIZE` | The core is rebuilt from the store, with backoff. |
| The log and the shared-memory file get the database's mode. | a test under umask 0 | |

`tests/agent/test_fsync_failure.py` makes an fsync fail. Its commit is refused, but can reappear after a crash if no later commit overwrote
it, like any write whose reply was lost.

The default checkpoint interval of 1,000 pages would allow 80 GB of logs at 20,000 agents, so it is 100.
