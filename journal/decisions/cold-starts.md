# Cold starts and continuity

Status: decided and built. It replaces the listings of [silent rollbacks](silent-rollbacks.md) and the copy detection of [coordinator rollback](coordinator-rollback.md).

## Problem

A coordinator whose disk is put back from a snapshot looks exactly like one that restarted. 0.6.0 guessed which it was, from file change times, and then listed a
neighbour in three special cases without pinning anything. Ten expected failures had this cause, and six were wrong answers. In two of them, one fault moved a cell
onto the channel of an offline member. Three others showed the opposite error: an ordinary failover listed offline neighbours, and waited 4 s for them.

No rule passes both groups after a start that may have followed a rollback, because every reachable disk and process is then equal in both executions.

## Options

| Option | Outcome |
| --- | --- |
| Keep guessing from change times and renames | Rejected. It misses a snapshot of the file system and of etcd, and it called a `chown` a loss. |
| Treat every new leader as a recovery | Rejected. Each failover would make 5 to 13% of the members `incomplete`, with 1% offline (generated networks of 20,000). |
| Treat no start as one, unless a witness shows a loss | That is 0.6.0's wrong answer. The Spin model fails without the cold start. |
| A start is cold unless the process has *continuity*, and the administrator can confirm it | Chosen. Replicas pay nothing. A single coordinator pays until `confirm-registry`. |

## How it works, and what was tried first

| Part | Chosen | Tried or considered first |
| --- | --- | --- |
| Making records uncertain | The header has the epoch of the cold start, and each record the epoch in which it was last certain. A start writes no member's row. | 0.6.0 rewrote every record in a recovery. |
| A confirmation after an earlier loss | The header also keeps the epoch of the last known loss. A confirmation goes back only to that one. | With one flag, a restore would either forbid confirmations for ever, or be forgotten at the next restart. |
| Answering | A report is accepted at once, and answered when the member's neighbours have reported, or after the timeout. | Accepting and answering in one batch of 1,000 listed the members that were still in the queue. For 9,900 scripted members that took 43,887 updates, 5.3 MB of writes and 5.2 s. Accepting the whole queue first takes 29,720 updates, 2.2 MB and 2.9 s. That second run also checks each link report's age once, and not for each link, so the gain in time is not that of the order alone. |
| Links | They stay verified. The leader compares the two digests, and unverifies an end only if they differ or one is unknown. | 0.6.0 unverified every link, and then wrote each verified one to two logs. |
| Stale votes | A vote with a sealed end for an uncertain peer is inadmissible. | Recording a write on each listed link would also have outdated the digest that the comparison needs. |
| Measuring continuity | A task in the registry's thread reads etcd twice a second. A gap above the lease ends continuity, on the monotonic or the wall clock. | The first version used the election loop. A busy event loop would then turn a failover into a cold start, just when the replica is overloaded. |
| Regaining it | Only a step that wrote to the registry, or compared its head, counts. | A leader that is cut off from etcd still publishes its epoch for 6 s. |
| Unknown names | After a cold start they are offline, not absent. | Calling them absent lets a replacement without a state skip a neighbour that only a lost registry knew. |
| A readmission | A name that counted as absent stays absent. A neighbour's link from a lost epoch after the removal overrides that. | Without this, `invite --replace` after a restore blocked the neighbours until the new agent had a document. |
| The replica's files | One SQLite file. Each row has a rank, and the higher one wins. A thread writes only the changed rows. | One JSON file would be rewritten whole each second, for all members. |

The five modules of 0.6.0 that kept state outside the registry each had their own merge rule, and wrote on the event loop. The first save loop used `asyncio.wait_for`,
which in Python 3.11 can swallow a cancellation. Shutdowns hung in two test runs until it used `asyncio.timeout`.

## Measurements

`python -m benchmarks.cold_start`, three seeds, one core each, at a load average of 22 on 32 cores. The members are scripted, with four links each on average to earlier members, and 1% are offline.

| | 20,000 members | 100,000 members |
| --- | --- | --- |
| Registry | 18.5 MB | 93 MB |
| Reading it from SQLite | 0.12-0.16 s | 0.76-0.93 s |
| Reading it from etcd | 0.75-0.94 s | 3.14-3.16 s |
| Building the leader | 0.60-0.63 s | 2.8-3.3 s |
| CPU time for all syncs and reports | 5.4-5.9 s | 33-37 s |
| Longest step | 0.25-0.28 s | 0.57-0.78 s |
| Written | 4.5 MB | 22.7 MB |
| `incomplete` | 6.5-7.9% | 7.2-7.5% |

A failover therefore spends about 1.5 s of its 3 s target on the rows at 20,000 members, and about 6 s of 10 s at 100,000. Followers do not preload them. That, and
loading a page only when its owner asks for it, are the next steps if failovers miss the target. A commit of any size fits etcd's request limit, because it is split into chunks of 512 KiB.

## What it costs

- The recovery lead of 10^12 is gone, because a later rollback undid it and epochs went back. If a clock was ahead and the replicas' files are lost too, epochs are now too low until the first witness connects.
- A copied directory drops the open invitations, and is evidence for nothing else. After a snapshot of the disk or of etcd, a token that was used in a lost history is refused only once a replica or a member shows the loss, or its holder connects.
- The first start of a copied or re-owned directory is cold, whatever its age.
