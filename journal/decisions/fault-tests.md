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

`tests/chaos/test_lost_registry_and_stale_presence.py` reproduces the first four causes in the simulator. Every failed seed was repeated after its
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

## The repeat on the final code

Run on one machine, shared with other load, by a reader who did not write the code. Every seed is new and ran once. Of 44
runs, none has a violation or a traceback, and one exited with 4. Nothing was fixed. `src/` is the same from 97c8d70 to
2aec70e. The two earlier commits lack up to four changes to breakout and to the leader's abandon counters.

### Small runs

`chanmesh chaos run --seed S --operators N --coordinators C --processes 4 --duration 45`, with all fault kinds. N is 50, 100,
200, 300 or 120 for S mod 5 from 0 to 4. Even seeds use the reference WAN.

| Commit | Seeds with one coordinator | Seeds with three |
| --- | --- | --- |
| 0dfc7b1 | 9100 to 9108 | 9200 to 9208 |
| e06fb32 | 9109 to 9112 | 9209 to 9212 |
| 97c8d70, 4254853 | 9113 to 9120 | 9213 to 9219 |

These 41 runs had 568 faults: 150 `kill`, 138 `partition`, 112 `pause`, 53 `old-disk`, 53 `empty-disk`, 20 `stop`, 16
`old-registry`, 15 `empty-registry` and 11 `kill-all`. They checked 22,395 acknowledged writes, 3,931 solved epochs and 606
confirmed refutations. The slowest convergence took 13.7 s. `forgotten_revision_count` was 3 in all.

Seed 9111 exited with 4, because the refutation of epoch 47 could not be checked. The other 99 operators reported it, and the
contradiction's trigger, op86, lost its disk 7 s later. Its neighbouring epochs cover revisions 35 and 45. With the other 99
documents, CaDiCaL finds its revisions 35 to 38 unsatisfiable and 39 to 45 satisfiable. Revision 39 was written at 31.5 s, while
the only coordinator was paused (30.0 s to 34.4 s), and epoch 47 was first read 17 ms after the pause ended. The verdict is
therefore very likely right, but the history does not prove it.

### At 20,000 agents

`chanmesh chaos run --operators 20000 --coordinators 3`, with the reference WAN. Both seeds were selected before the run, by
their planned faults, to include a registry loss and `kill-all`.

| Options | Commit | Faults | Writes | Epochs read | Change latency p50, max | Convergence |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 9008 --duration 45 --fault-interval 15 --fault kill-all --fault old-registry --fault empty-registry` | 0dfc7b1 | `kill-all`, `empty-registry` | 555 | 45 solved, 2 refuted | 2.0 s, 19 s | 22 s |
| `--seed 9019 --duration 35 --fault-interval 4` | 97c8d70 | `old-registry`, `kill-all`, 3 `kill`, `pause`, `stop`, `old-disk` | 439 | 22 solved | 11 s, 32 s | 12 s |

Seed 9008's stream ends with the contradiction added, so no solved epoch was read at every agent and P9 had nothing to compare.
Seed 9019 was also selected to end with it retracted, and two solved epochs were read at all 20,000 agents. Neither run has a
partition.

Each run had about 19,000 refused reads, and neither history was kept. One more run looked for the cause (4254853, `--seed 9300
--operators 2000 --processes 4 --duration 25 --fault empty-registry --fault-interval 15`). All its 3,386 refusals were 404s for
epochs of the lost lineage, at agents that had not reported that epoch or a later one of that lineage. An agent that is behind
when the registry is lost cannot learn those verdicts, so it stops answering for the old lineage by number.

### Coverage of the promises

| Promise | Covered by |
| --- | --- |
| P1 to P4, P6, P9, old or empty disks | The history checker, and the simulator's checkers |
| P5, P7 | `tests/simulator/test_privacy.py` |
| P8 | The simulator's `availability` checker, and `benchmarks.outage` |
| P10 | `tests/audit/`, `tests/chaos/test_refutation.py`, and the simulator's `audit` checker |
| Malformed messages, TLS, revocation, backups, a full disk, the nightly schedule | `tests/net/`, `tests/agent/`, `tests/coordinator/` |

The rows after the first were matched by test name and documentation, and were not run again here. Gaps:

- No test was found for three statements of the docs: the last 1,000 idempotency keys are remembered, the history holds 1,000
  results, and a cold solve is never preempted. A one-off simulator script confirmed all three at 0dfc7b1, the first two across
  a restart.
- The history checker never reports a refused read by number, so it does not check that past epochs stay available.
- SIGKILL keeps the page cache, so these runs do not test power loss.

## The repeat after nogood reuse, inference and the new runtime

Run on one machine under other load, by a reader who did not write those changes. Every seed is new, and a failed one was repeated
only after a fix or to diagnose it. The fixes below are that reader's, and nobody else has reviewed them.

### Tests and checkers since ae2b2c0

No limit, timing, workload or seed of a fault test was relaxed, and the history checker is unchanged. Three tests of random restarts
and late ticks left `test_attempts.py` with the new phases. The simulator's `nogoods` checker had been widened for inherited
premises, and would have accepted a premise from any earlier attempt. It now accepts only the nogood's own generation (364aae2).

Three gaps in coverage were closed:

| Gap | Now |
| --- | --- |
| The only cold solve of a chaos run ended before its first fault, so no real process had failed during inference. | `--cold-solve-interval` |
| No fault seed checked the explanations, only the audit's outcome. | The `audit` checker solves their union. |
| The simulator never postpones a vote or leaves a backlog. | A one-off driver did both at random, in 8,800 seeds. It found nothing of its own. |

### Real processes

71 runs: seeds 7000 to 7011 and most of 7200 to 7242 on f891056 with the new option, 7400 to 7410 on the core of 38ad319, nine from
7601 to 7611 on a42ef53, and the five below. The small ones have 50 to 1,000 operators of six kinds. Of all 71, 32 used etcd, 44 the
reference WAN and 28 cold solves. They had 896 faults: 241 `partition`, 228 `kill`, 167 `pause`, 85 `empty-disk`, 82 `old-disk`, 48
`stop`, 16 `empty-registry`, 15 `old-registry` and 14 `kill-all`. They checked 33,137 acknowledged writes, 3,767 solved epochs and 807
refutations. No history has a violation or an unchecked refutation. Seed 7209 timed out: see below.

With `--operators 20000` and the reference WAN. Seeds 7102 and 7103 were selected by their planned faults.

| Options | Commit | Faults | Solved, refuted epochs | Change latency p50, max | Convergence |
| --- | --- | --- | --- | --- | --- |
| `--seed 7103 --coordinators 3 --duration 40 --fault-interval 4` | f891056 | 17 | 13, 0 | 15 s, 47 s | 26 s |
| `--seed 7120 --kind small-operators --duration 30 --fault-interval 5 --cold-solve-interval 60`, only `kill`, `stop`, `pause` and `partition` | f891056 | 6 | 1, 3 | 59 s, 73 s | 44 s |
| `--seed 7121 --kind very-tight --coordinators 3 --duration 30 --fault-interval 5 --cold-solve-interval 60` | f891056 | 10 | 4, 0 | 106 s, 120 s | 88 s |
| `--seed 7102 --duration 40 --fault-interval 4` | 38ad319 | 11 | 13, 3 | 10 s, 35 s | 17 s |
| `--seed 7600 --coordinators 3 --duration 35 --fault-interval 4` | a42ef53 | 13 | 34, 7 | 3.6 s, 17 s | 26 s |

The first run of seed 7006 ended in the harness, whose `retry_request` did not retry an unreachable coordinator (8ff0a92).

### Simulator

| Seeds | Commit | Failed |
| --- | --- | --- |
| 9,000,000 to 9,005,999, and 9,100,000 to 9,169,999 | f891056 | 9135012, 9149435 |
| 9,200,000 to 9,249,999 | The core of 38ad319 | 9202602, and nine false alarms of the new check |
| 9,300,000 to 9,409,999, and 76,000,000 to 76,009,999 | a42ef53 | 9345622, 9392308, 76005248 |

None of the 246,000 has an invalid solution, a false verdict, a regressing epoch or a lost change. Of the last 120,000, 43,342 decided
an epoch on a prior refutation, 9,645 derived from inherited nogoods and 5,144 ran inference. In 1,250 a registry loss was
undetectable, so their past epochs skip P1 to P3.

### Fixed

Each has a test that fails without its fix.

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 15 of 3,000 seeds with the new check | P10: a participant's explanation was complete and empty | A step of a prior refutation that only resolves premises waited for no link. It looked up the constraints behind a literal in the sealer's committed declaration. The verdict was sound. | The step waits for current links to its sealers (dc82c8b). |
| 9149435 | P6: a rejoining operator and a neighbour that needs it were never solved | The attempt's update arrived before the presence that it caused. The leader relied on a retry without a gap, but the new silence reports split the two, so presence lagged again. ae2b2c0 solves the scripted case. | Repeat such an attempt once with the same initiators (38ad319). |
| 9135012 | P6: a cold solve stayed open | After clock jumps, the vote delay (3% of the attempt's age) and the stall timeout (plus its age) were hours. | Caps of 20 s and 600 s (38ad319). |

Wrong guesses, all in the new check: that a cell in an explanation is shared by something in it; that both cells of a listed constraint
are listed; and that the declarer lists every constraint that its neighbour does. The last two fail when two constraints contradict
each other whatever the neighbour's channel. An old disk that is restored after the audit also loses its explanation, so the check
then uses only the repeated audit.

### Found, and fixed afterwards

| Seeds | Finding |
| --- | --- |
| 9202602, 9392308, 76005248 | No verdict within the 1,800 s limit, and the search is still moving. All three lower the pacing threshold to 8 frames a second, keep 2 to 6 nogoods and start breakout at once. With a longer limit they pass, the first and the last after 2,342 s and 5,181 s. With the agents' default options those two take 764 s and 892 s, which is still slow for so few operators. |
| 9345622 | An explanation shows an outdated version of a neighbour's constraint. The operator only resolved that neighbour's nogoods, so it never needed its changed declaration. The neighbour's own explanation has the covered version. The audit of a decided epoch cannot ask for a link. |
| Chaos 7209 | A new leader accepted a nightly request before it learned that its registry was old. The new lineage dropped the request, so the client waited until its timeout. The history up to then has no violation. |

The second was fixed in the search: an agent resolves a literal only once the link to its sealer is current, so the declaration is
stored with the step. For the third, a new lineage repeats a request that its own leader accepted. Each has a test that fails without it.
At 11b8600, seed 9202602 passes, and 9392308 and 76005248 still miss the limit. They remain open.

### After the last fix

At d3fa436, with new seeds: ten chaos runs from seed 8000, one of them with 20,000 agents on etcd, checked 4,319 acknowledged writes, 413
solved epochs and 117 refutations under 100 faults. Simulator seeds 80,000,000 to 80,015,999 ran beside them. Nothing failed. The same
source passed on 44 machines with 20,000 processes ([scale.md](scale.md)).

## The repeat after concurrent attempts

By a reader who wrote none of the protocol, transport, consent or search. Every seed is new and ran once.

### Review of the checker

| Weakness | Now |
| --- | --- |
| P3 solved all refuted revisions together, so one standing contradiction confirmed any other verdict. | Each owner is checked alone, and then only with the owners that are not contradictory alone. The sabotage `refute_bystanders` shows it. |
| `_is_recovering`: one lost disk excused an operator's missing channels for the rest of the run, and one lost registry everybody's. | The excuse ends once a later write is in force. A lost registry excuses no missing channels. |
| `is_covered`: an agent could excuse its neighbours' wrong `unbound` by reporting a low revision. | Such a result is a violation, unless the registry was lost after that agent's last covered epoch. |
| Refused reads, feeds, what-ifs, explanations, audits and consent listings were not checked. | All are, each with seeded bugs. |

The changed `test_fsync_failure.py` is as strict: its old change now commits without the neighbour, so it forces a retuning instead,
and still requires no vote and no epoch. The rewritten sabotages are caught for the right reasons.

The checker was wrong twice. It did not let `operator/*` stand for the reader's own constraints with that operator. It also called a
joint refutation false if one of its owners had lost its revision in force (seeds 420004 and 420041); that loss is now the violation.

### Real processes

`chanmesh chaos run --seed S --processes 3 --duration 45 --recovery-timeout 60`, seven at a time on eight-core machines. The recovery timeout is
half the default, and a run had about one core. S mod 5 selects 20, 50, 100, 200 or 12 operators, and S mod 7 `medium`, `medium`, `tight`,
`small-operators`, `geographic`, `duplex` or `very-tight`. Multiples of 3 use etcd, even seeds the reference WAN, and seeds with S mod 11 below 2
`--cold-solve-interval 15`.

| Seeds | Commit | Failed |
| --- | --- | --- |
| 420000 to 420055 | 6904d9a | 22 of 56 |
| 430000 to 430111 | 955b9a3 | 35 of 112 |
| 440000 to 440083 | 2d9b867 | 25 of 83; one more was stopped undecided |

The one run of the earlier workload had passed. Most failures need a standing contradiction together with a lost disk or registry.

| Finding | First seeds | Cause | Outcome |
| --- | --- | --- | --- |
| P4, P2: a reported commit was lost | 420005, 420015 | An applied epoch was reported before it was synced. The registry was rolled back, and the agent killed. | Fixed in f24a8da. |
| P2: a reported `unsatisfiable` was a 404 by number | 420000, 420021 | A refuted rejoiner had no history entry. | Fixed in 955b9a3. |
| P8: a cold solve never ended while a hub's commits hung | The rehearsal in [scale.md](scale.md) | The hub stayed online and never voted. | Fixed in f24a8da: it reports itself unavailable after 5 s. |
| P1: conflicting channels in force after a lost registry | 420002, 420052 | Members stayed out of the rebuild for up to 45 s, and a neighbour that had lost its disk took them for absent. | Narrowed in f24a8da and e9f6ab2. **Open**: 440009. |
| P8: `unsatisfiable` without `in_force`, on an intact disk | 420004, 430070 | After a lost registry, the saved revision was refuted before the one in force had joined. | 809c748 waits 60 s for the join. **Open** after that: 440076. |
| P6: attempts with all votes and no commit | 430008 | A vote had skipped a neighbour that then joined. | Fixed in e9f6ab2. |
| P6: changes wait for a member that lost its disk and whose replacement is refuted | 420050 | By design, it counts as offline. | **Open**: 7 runs of the last batch. The check was not relaxed. |
| P1: `incomplete` with `operator/*` although nothing is left out | 420025 | Without a link, the owner cannot send its terms. | **Open**: 11 runs. The check was not relaxed. |
| P6: satisfiable changes on `small-operators` undecided after 60 s | 420045 | Ten or more concurrent searches each spread over the whole network. Three runs at 200 operators timed out, 430048 in its first solve. | **Open**: 5 runs. The statuses of 440023 and 440037 were not read. |

In the last batch, 440004 has two findings, and 440077 only an unchecked refutation. That batch checked 53,771 acknowledged writes and confirmed 28,916
refuted results under 1,170 faults, with no violation of P2, P3, P4 or P9 to P11. A run that misses P6 skips the checks of P9 to P11.

### Simulator

| Commit | `--faults` | Failed | `--liveness` |
| --- | --- | --- | --- |
| 1f688d3 | 410,000,000 to 410,099,999 | 56: 13 P6, 12 P3, 9 P2, 9 unsound nogoods, 4 each of P10, livelock and what-if, 1 exception | 0 of 3,200 |
| 2d9b867 | 420,000,000 to 420,099,999 | 20 | 0 of 1,950; 50 more were stopped |

The 20 were not diagnosed here: P6 420005527, 420061100, 420063770, 420064515, 420078174, 420087512; P3 420011337, 420015013, 420058045; P2 420076801, 420088713;
`IndexError` 420006497, 420063728; a nogood that excludes a solution 420011975, 420016678, 420041467, 420056588, 420061553, 420068513, 420097358.

Nine were diagnosed afterwards. The `IndexError` came from ranking a space's members with rule indexes of a replaced document; they are now linked first.
Each of the seven nogoods had as its premise the channels of a member that had lost its disk and was refuted. That member reports no channels, so the
checker had dropped the premise. It now skips such a nogood, as it does for other premises that are not on record. The other eleven are **open**. In the
three P3 seeds, an epoch refutes two owners, of which one is contradictory alone and the other satisfiable alone. In the two that were traced, the proof of their
joint attempt used entries of both, and the leader refutes every owner of a proof. Not tried: each owner of a joint proof first gets an attempt alone. In 420076801, an
`unsatisfiable` answer gains its `in_force` on a later read.

### The faults of 0.2.0, with the commands

About 25 were replayed on three operators at d31fb5f: restores, backups, `watch`, repeated writes, spreadsheets, consent, tokens, contradictions, full disks, memory
limits, IPv6 and time zones. One remains: a coordinator whose whole directory is rolled back decides an epoch before it has caught up, though under a new number.
Not replayed: the pages, disclosure by the search, revoked peers' handshakes, long searches, `watch --after` across a refutation, malformed frames, old click
versions, slow DNS, clock jumps and etcd versions.

### 0.3.0 on 999 machines

One run at d5f29f2, on `chanmesh generate town-disk --seed 4101 --current`: 20,000 operators with ten full towns, and a process for each.
The machines had one core, except two cores for the ten coordinators and three etcd members. The reference WAN was injected below TCP. Processors
can differ by a factor of two, and traffic crossed tunnels that use the machines' own cores. A further machine ran the clients, with no delay.

| Phase | Faults | Result |
| --- | --- | --- |
| `start` | None | All neighbours connected after 70 s. The first solve took 7.7 s and retuned nothing. |
| `additions` | 210 members offline, the largest hub's commits hanging, and 20 refuted revisions | 790 unrelated additions at 10 a second: p50 0.20 s, p99 0.55 s, at most 0.85 s. |
| `nightly` | The same | 7.8 s until the last healthy agent answered. |
| `faults` | The same, and power loss of all coordinators and etcd | The first change committed 8.7 s after their restart, and 99% of the running agents had a session after 18 s. |
| | Then power loss of 50 silent machines, and a partition of 100 | Requests to a silent machine failed within 8.2 s. The history has 2,973 acknowledged writes, 158,569 results and no violation. |
| `cold` | 210 offline, the hub, and 34 refuted revisions | **No verdict within 150 s**, without `current`. |

Its history was checked with the weakened refutation check of 8068018.

## 0.4.0

The checkers were rewritten from the promises ([checker-exemptions.md](../reviews/checker-exemptions.md)). The eleven open seeds above are pinned, and pass.
On 0.3.0's recovery, 59 of 200 seeds of `--losses` failed. The rate fell through fixes, and also through exemptions for cases in which no disk holds
the missing fact, so the two figures do not measure the product alone.

The final seeds ran at 6cfa41e, and the chaos runs at 9e9314c, with the options of the section above, the default recovery timeout, and
`--loss-interval 25` unless the seed is a multiple of 4. Both had the skip 5952d15, and the seeds also 6cfa41e. Those were reverted in review,
because a real check is possible: record the author's own codebook, and compare the listing with the blocked revision. A change of the protocol
shifts a seed's faults, so these seeds reproduce at that commit.

| Finding | Seeds (`--losses` unless stated) |
| --- | --- |
| An intact disk loses its channels | 644703366, 644703622, 645000333, 645403619; with an unreported conflict: 643202130, 645103727, 645202532, 645300807 |
| A locked cell moves | 643200768 |
| A move into a conflict across an unverified link | 645400635 |
| No verdict | 644702147, 644801868, 645302241, 645400078, 645403017, 645501998 |
| A link stays unverified | 645402407 |
| No answer | 645301890; `--faults` 643200548, 643203678, 645001750 |
| Refuted, although the saves are satisfiable | 643000432 |
| A nogood excludes a solution | 645103743, 645202542 |
| Wrong `excluded`; a failed recheck | 645403513, chaos 633006; 645202297 |
| No verdict on `small-operators` | Chaos 633202, 634707, 634903, 635008, 635302, 635407 |
| Epoch 0 after an empty registry and disk | Chaos 634905. Its 21 lock violations vanish without those nine reads, from which the checker dates epochs. |
| Undecided checks | Chaos 633005, 634700, 634906 |
| Hidden by the reverted skips | 623200229 without faults, `--faults` 625501695, 625000396; chaos 603205 |

The simulator's seeds in this table were not traced one by one. Earlier seeds with the same symptoms were. In `--faults` 623200123, the leader took the
saved revision from a delayed message of a revoked store, and the enrolled agent then waited for revisions that it had never had. The simulator
delivers by name, not by session, so real connections may not allow this.

## 0.4.0 after suspension replaced eviction

Seeds 900000000 to 900099999 and 100 chaos runs, at b0b3df8, with fewer exemptions than above.

| Mode | Seed | Finding |
| --- | --- | --- |
| chaos | 900000027 | exit 1 (--seed 900000027 --processes 3 --duration 45 --kind small-operators --operators 100 --coordinators 3 --loss-interval 25) |
| chaos | 900000029 | exit 4 (--seed 900000029 --processes 3 --duration 45 --kind duplex --operators 12 --loss-interval 25) |
| chaos | 900000031 | exit 4 (--seed 900000031 --processes 3 --duration 45 --kind medium --operators 50 --loss-interval 25) |
| chaos | 900000034 | exit 4 (--seed 900000034 --processes 3 --duration 45 --kind small-operators --operators 12 --loss-interval 25 --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1) |
| chaos | 900000035 | exit 4 (--seed 900000035 --processes 3 --duration 45 --kind geographic --operators 20 --loss-interval 25 --cold-solve-interval 15) |
| chaos | 900000041 | exit 1 (--seed 900000041 --processes 3 --duration 45 --kind small-operators --operators 50 --loss-interval 25) |
| chaos | 900000048 | exit 1 (--seed 900000048 --processes 3 --duration 45 --kind small-operators --operators 200 --coordinators 3 --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1) |
| chaos | 900000066 | exit 4 (--seed 900000066 --processes 3 --duration 45 --kind medium --operators 50 --coordinators 3 --loss-interval 25 --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1) |
| chaos | 900000069 | exit 1 (--seed 900000069 --processes 3 --duration 45 --kind small-operators --operators 12 --coordinators 3 --loss-interval 25 --cold-solve-interval 15) |
| chaos | 900000082 | exit 4 (--seed 900000082 --processes 3 --duration 45 --kind tight --operators 100 --loss-interval 25 --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1) |
| chaos | 900000083 | exit 1 (--seed 900000083 --processes 3 --duration 45 --kind small-operators --operators 200 --loss-interval 25) |
| faults | 900000371 | P2: a result was reported at 29.334 s, and was unknown at 31.15 s |
| faults | 900011737 | exception: LivelockError('attempts continue although every saved revision is covered') in _wait_for_quiescence |
| faults | 900036753 | P2: a result was reported at 11.616 s, and was unknown at 11.91 s |
| faults | 900042511 | P2: a result was reported at 14.298 s, and was unknown at 16.028 s |
| faults | 900055893 | P6: no epoch covers revision 1 of opf8 |
| faults | 900058329 | P2: a result was reported at 6.048 s, and was unknown at 8.23 s |
| faults | 900079114 | P2: a result was reported at 13.969 s, and was unknown at 20.031 s |
| faults | 900079547 | P6: no epoch covers revision 2 of opf26 |
| faults | 900080718 | P2: a result was reported at 23.824 s, and was unknown at 29.946 s |
| faults | 900086145 | P3: epoch 29922 refutes ['opb9', 'opg2', 'oph7'], whose revisions are satisfiable |
| faults | 900096497 | exception: LivelockError('attempts continue although every saved revision is covered') in _wait_for_quiescence |
| losses | 900015808 | P2: epoch 21433 replaces revision 1 of opf2 by 1 |
| losses | 900018053 | P3: epoch 31650 refutes ['opb15', 'opf10', 'opg2', 'opg8', 'oph6'], but the saves are satisfiable |
| losses | 900021670 | P6: opa2 stays refuted, although its revision fits those in force |
| losses | 900024844 | P12: a result moved into a conflict with the intact opa4: opf6: constraints.kb9: separation is violated by ch7 = 0, opa4/ch5 = 0 |
| losses | 900032035 | P3: epoch 11239 refutes ['opb21', 'opd15', 'opd19', 'opd2', 'opf6', 'opg11', 'opg4', 'oph13'], but the saves are satisfiable |
| losses | 900054024 | P10: the explanations of epoch 9 have a solution |
| losses | 900055423 | P1: opf22 reports excluded ('opb13/*',), although all members are online |
| losses | 900064465 | P6: opd2 stays refuted, although its revision fits those in force |
| losses | 900073206 | P2: a result was reported at 18.057 s, and was unknown at 21.274 s |
| losses | 900078607 | P12: a result moved into a conflict with the intact opb6: opb6: constraints.kd19: offset is violated by ce7 = 2147483638, opa4/cc5 = 2147483636 |
| losses | 900079870 | P6: opg8 stays refuted, although its revision fits those in force |
| losses | 900091416 | P6: opb15 still waits for ['oph90'], which the registry knows not to be members |
| losses | 900099225 | P2: a result was reported at 15.586 s, and was unknown at 17.703 s |

## 0.5.0

### Seeds during the fixes

New seeds from 2,000,000,000 on ran on each commit while the product changed, in the mix of the run at 50d8710 below: 26 of 182,092 failed. A change of the
protocol or of `tuning.py` shifts a seed, so each reproduces only at its commit. The rate fell from 23 in the first 62,000 seeds to 3 in the other 120,000.

| Finding | Seeds (`--losses` unless stated) | First at | Outcome |
| --- | --- | --- | --- |
| P2: a restored store gives another `unverified` for an epoch | 2000000093 and 7 more | 26ad917 | Fixed in 5531c93. |
| P6: no verdict, or no repair of a link, within 600 s of a long search, mostly at 15% loss | Plain 2008000170 and 5 more | 26ad917 | Addressed by 6d236fb and a1f26dc. 2013001439 was not traced. |
| P12: a move into a conflict with an intact member | 2015000655, 2002001313 | 93ecac5 | The check was wrong: [checker-review.md](../reviews/checker-review.md#third-review). Only the first was traced. |
| P12: an old disk replays an epoch of a silent rollback as `solved` | 2006001073 | 238dcc6 | Fixed in e7436f2. |
| P2: a reported epoch is unknown | 2008001293 and 2 more | e7436f2 | Fixed in 6585b1c. |
| A nogood has a literal that no link key opens | 2024001833, 2020002172 | 32aae32 | Fixed in 741172a. |
| P1: `operator/*` stays with all members online | `--faults` 2015001861 | 32aae32 | Fixed in af1790c. |
| P6: an old disk's link to a revoked member blocks a change | 2013003813 | b4ad2ac | Fixed in eec93a1. |
| P6: a change that is contradictory by itself stays blocked beside a lost member | 2011005113 | 5f86347 | **Open**. |
| P12: an intact disk loses its channels after three lost registries in 1.1 s | 2023006476 | 5d9fa43, merged with the search of 55f8054 | Fixed in 0df676e. |

Beside them, 10 of 153 new chaos runs failed, on one to three cores each.

| Finding | Seeds | Outcome |
| --- | --- | --- |
| P6: changes to `small-operators` with 100 or 200 operators are undecided after 120 s | 2000000012, 033, 047, 103, 138 | **Open**. The last two ran with the new [joint attempts](joint-attempts.md). |
| P1: `unverified` after a change of leader, without a loss | 2000000032, 060 | The check had not followed the product. |
| P3: 33 refutations have a solution | 2000000130 | The oracle was wrong. |
| P6: a link is unverified in the final nightly run | 2000000099 | The run now waits for links within its timeout. The cause is not shown. |
| P1: `operator/*` in the final nightly run | 2000000139 | Fixed in 5d9fa43. |

Further runs at 0bffff9, which lacked a file and did not start, are not counted.

A harsher mix, in which most lost registries are silent rollbacks and the members that know better are stopped, found one more case (916001008). The
registry and the disks of both ends go back to one consistent state, so no disk holds the lost epoch, and a channel that it gave is unprotected. It is **open**.

### The run at 50d8710

At 50d8710, on one 32-core machine, each seed once. Simulator seeds count from 3,000,000,000. Multiples of 200 ran with `--liveness`, other multiples of 10
without faults, and the rest with `--faults` if the seed mod 20 is below 10, and otherwise with `--losses`. 3 of 100,000 failed.
No result is counted apart any more: an unprotected channel after a silent rollback fails its seed.

Loss seed 3000063655 is of the kind of 2011005113. A restored registry has a revision in force that the member's old disk lacks. Its neighbour's change has
no solution even if that member moves, and stays blocked. The oracle reports this only because it does not take that member for lost. Beside other lost
members, it accepts such a change as blocked, so this count is a lower bound.

Loss seed 3000089476 has the same symptom, but there the old disk holds the revision in force. It was not traced further.

In `--faults` 3000082067, a member applied its first commit in memory, its disk filled 6 ms later, and the registry was emptied. No client had read that
channel, but an agent with a full disk answers without an fsync, so the check takes it as told. A newcomer then took a conflicting channel, and listed
that member as `unverified` throughout. The check is stricter here than P12's wording. It was not changed.


Chaos seeds 3,000,000,000 to 3,000,000,099 had the options of 0.4.0's runs, and ran nine at a time, the first ones beside the whole test suite. All exit
with 0, and no verdict was undecided. They had 1,390 repaired faults, 304 losses of disks and 141 of the registry, and confirmed 67,482 refuted results and
4 blocked changes.

That is not the same test as for 0.4.0. A run used 1.8 cores on average, and was not limited to any, where it had had about one. It also waits for links now.
The 14 runs of `small-operators` converged within 97 s, but such runs failed shortly before on two or three cores, so that finding stays open. Loss seed
2011005113 still fails at this commit.

### Seeds with the exact oracle for blocked changes

A blocked change must now have a solution without the lost members ([review](../reviews/checker-review.md#fourth-review)). That failed 5 of 270 loss seeds on the product of
50d8710, so the 2 of 45,000 above understated this finding some 400 times. [Relaxed attempts](blocked-or-refuted.md) fixed it. The four seeds above now pass:
2011005113 by that fix, 3000089476 only with [an unconfirmed exemption](../reviews/checker-review.md#fourth-review), 3000063655 by a corrected oracle alone, and 3000082067 by a fix of the product together with the recorder.

New seeds from 4,000,000,000 on ran on each commit, in the same mix. 5 of 116,833 failed, and 2 of 105 chaos runs, most of them on two cores.

| Finding | Seed | At | Outcome |
| --- | --- | --- | --- |
| P12: a full disk and the registry lose a first commit | `--faults` 4000001562 | 8f05d89 | Fixed in 359eef9. |
| P6: a change stays blocked behind another, and fails with either of its revisions | `--losses` 4000018779 | 6abb063 | Fixed in 6f9e8e8. |
| P6: a clock jump postpones the next relaxed attempt for days | `--faults` 4000066367 | 30417fd | Fixed in 3dbf6bb. |
| P3: refuted, but the saves are satisfiable | `--losses` 4000071718 | ac0f2ec | The oracle was wrong (27c7ffa). |
| P12: an epoch puts a cell on its locked channel, and an older attempt then moves it | Plain 4000083760 | 9f1c137 | Fixed in ab3a34d. It needed no fault. |
| P2: an epoch that a full disk reported after a failover later answers 404 | Chaos 4000000042 | 5acc621 | Fixed in 94041f0. The simulator's driver differed from the real one there, so no seed could find it. |
| P6: 61 of 200 `small-operators` have no verdict after 120 s, beside five searches of over 100 members each. One blocked change should have been refuted. | Chaos 4000000063 | 9f1c137 | **Open**. |

A run at 651823c from 5,000,000,000 on was meant to be final. It was stopped after 33,201 seeds and 69 chaos runs, because `--faults` 5000007627 failed. A leader detached
a member from the first solve, and was deposed before that member heard of it. The neighbours kept dropping its frames. Its peer timeout would have ended that, but
grew with the attempt's age, which a clock jump had made 100,000 s. ba0846e bounds those timeouts.

At 5acc621, `benchmarks.restarts --seed 4001` ran 20,000 `medium` operators on six cores of one busy machine. Quiet cold solves took 22.9, 21.5 and 23.6 s, and those with a
restart every second 26.4, 25.8 and 26.1 s. The quiet ones lack CPU time there, which lowers the ratio. `--downtime 10` was not repeated.

### Final run

At ba0846e, on one 32-core machine, from 6,000,000,000 on, each seed once, with the mix and the chaos options of the run at 50d8710. 2 of 100,000 seeds failed, and both are **open**.

| Seed | Finding |
| --- | --- |
| `--faults` 6000052529 | An empty nogood excludes a solution. Its author took a participant for offline, on channel 3, while that participant sent channel 0. Either channel has a solution, so the nogood probably assumes both. Its steps were not replayed. It named that participant, so it only blocked the change, which committed 2.6 s later. |
| `--faults` 6000063002 | P12, of the kind of 916001008, now in the ordinary mix. The registry and the disks of both ends silently went back within 2.1 s. One end then had the channel that the other had been told. Its result was `incomplete`, but did not list that neighbour as unverified. |

All 100 chaos runs exit with 0. They ran nine at a time beside the seeds, which had a lower priority, and were not limited to any cores. They had 1,379 repaired faults, 279 losses of disks
and 143 of the registry, and confirmed 70,228 refuted results and 4 blocked changes. The 14 runs of `small-operators` converged within 85 s. Run 4000000063 had failed on
two cores, so that finding stays open.
