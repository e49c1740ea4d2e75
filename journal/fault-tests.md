# Checking the promises from outside

## Problem

The simulator shares the core's data types and replaces its sockets, disks and etcd. A check was needed that sees only
what clients see, on real processes, and that was not written by the core's author.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Partitions | TCP relays at the advertised ports. They hold bytes, and find a connection's source by the local ports of the partitioned process. | A rule inside `net/` puts a test hook in the product and misses etcd. Firewall rules need privileges. |
| Order of writes | One write in progress per operator, repeated under its idempotency key. Each revision then has one document. | A general linearizability search is exponential, and an operator is a single writer anyway. |
| Validity at 20,000 agents | Check whatever subset of an epoch was read: each change's owner and up to eight neighbours, and whole epochs by sample. | Reading every epoch everywhere costs 20,000 requests an epoch. |
| Refutations with unread revisions | Bound the revision by the operator's other results. Confirm on what the candidates have in common, and reject if their conjunction is satisfiable. | Confirming on fully known operators alone left 31 verdicts of four runs undecided. With the common part and tighter bounds, none of those. |

## The Spin model

- Three channels and "must differ" did not finish in 100 s (27 million states after 60 s). Two channels with one forbidden
  tuple, one update in flight and cleared dead votes give 7.3 million states in 13 s. With three attempts: 20.5 million
  states, no violation.
- The first complete model found a violation: an agent prunes an older candidate once the leader has tallied a newer one,
  and the next leader lists the delayed older vote. The flaw was the model's. The core stamps votes with the term, which had
  looked redundant next to the fence. It is now the switch `NO_TERM_CHECK`.

## What the runs found

169 runs: 134 at 50 to 200 agents, 32 at 300 to 2,000, and 3 at 20,000. About half used etcd, and about half the reference
WAN. Other load kept the 32 cores busy throughout. They saw 1,717 faults, 17,802 solved epochs and 1,864 confirmed
refutations, with no invalid solution, regressing epoch, false verdict or change lost from an intact disk. Twelve runs failed:

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 7, 12, 13 | One change pending for 60 s with everyone online | Its blocked report reached the leader after the blocker's return, so no return unblocked it. Seed 7's status showed this, and 12 and 13 passed after the fix. | Retry after 2 s if the blocker has a session. |
| 17, 27 | 43 and 47 of 60 operators retuned after a lost registry | The first attempt of the new lineage opened on the first request. Neighbours voted at revision 0, which erased their preferred channels. | Wait for the connected members' requests, and keep the preferences. |
| 3, 31, 41 | No epoch after an emptied etcd | `--hold` took the empty registry for a new cluster. The harness had hidden this for restarted coordinators. | A new lineage is never held. |
| 96 | 39 changes pending after 120 s | One hard change shared an attempt with 38 easy ones. Nobody else was waiting, so no slice applied. | After two slices, defer the slow initiators if they are at most half. |
| 32, and 96 again | A clique of six was not refuted in 56 s and 61 s | The search, at about two nogoods a second per agent. | Both seeds pass since the search alternates with breakout and has its new levels. |
| 35 | Covered revision 11, then 1 | The operator's store and the registry were both lost, and the operator then wrote a whole document. Nobody could know the old number. | The check was wrong. It now excuses exactly this pair of losses. |
| 3, repeated | The harness raised `IndexError` | Two writer tasks for one operator during a disk replacement. | A flag. |

`tests/chaos/test_regressions.py` reproduces the first four causes in the simulator. Every failed seed was repeated after its
fix, with the same options. In between, the workload's contradictions were made to last twice as long, because most early
runs retracted them before any verdict. After the last fix to the core, 55 runs gave the harness error above and one
undecided refutation, whose trigger had lost its disk.

Wrong guess: that the stall of seed 3 came from a member that was stopped during the recovery. The stores could not tell,
so a run now keeps the leader's last status, which showed 60 waiting requests and no attempt.

## At 20,000 agents

`chanmesh chaos run --operators 20000 --coordinators 3`, with the reference WAN. Each run has about 91,000 answered reads and
430 to 550 acknowledged writes, and none has a violation. Convergence includes reading all agents from one client process.

| Options | Commit | Faults | Epochs read | Change latency p50, max | Convergence |
| --- | --- | --- | --- | --- | --- |
| `--seed 101 --duration 45 --fault-interval 5 --recovery-timeout 60` | 0347a15 | 3 | 64 | 1.9 s, 43 s | 14 s |
| `--seed 102 --duration 40 --fault-interval 2` | 4f52e14 | 22 | 5 | 26 s, 52 s | 25 s |
| `--seed 103 --duration 35 --fault-interval 4` | 1740582 | 7 | 42 | 2.1 s, 13 s | 9 s |

With a fault every 2 s, nine of them on coordinators, almost nothing was decided until the faults ended. No run at this size
drew a registry loss or `kill-all`.

## Outages

At 20,000 agents and commit 79f5af7, with the final solution verified:

| Command | Result |
| --- | --- |
| `python -m benchmarks.outage --seed 11` | With 200 operators offline, the nightly run took 2.8 s. Additions had p99 1.24 s, against 1.63 s before the outage, over 295 and 293 changes. None was blocked. One run, so the difference is within the noise. |
| `python -m benchmarks.failover kill-leader kill-leader kill-leader --rate 100 --seed 11` | Epochs resumed after 7.0, 7.9 and 7.3 s. The slowest change took 9.5 s. |

A one-off script cut 10 of 1,000 operators off for 35 s, and timed the 287 additions of uninvolved operators:

| Partition | p99 | p99 after the first 12 s |
| --- | --- | --- |
| None | 1.1 s | 1.1 s |
| From everyone; one way in; one way out | 1.9 s; 1.9 s; 1.6 s | 1.1 s |
| From the coordinator only | 1.6 s | 1.5 s |
| From peers only | 10.2 s | 1.4 s |

The last row is the weak one. The leader still sees the operators as online, so each neighbour has to find out through its
own heartbeat and dial timeouts, and the attempts that reach them stall meanwhile.

## Review of the relaxed revision check

`_has_lost_both` was reviewed by a reader who did not write it, and kept. It excuses a lower revision number only for an
operator whose own store and the registry were both lost between the two reads. Those are the only two copies of that
number, so no system could keep it. The loss of either one alone is still a violation, and the excused cases are counted.
