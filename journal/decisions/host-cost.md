# The runtime around the core

**Problem.** On one 32-core machine, a cold solve of 20,000 agents took 6.2 to 14.5 s on `medium` and 11 to 12.5 s on
`tight`. The simulator charged 74 CPU seconds for `medium`, and real processes used 148. Totals did not say what the solve
waited for, so the first step was `python -m benchmarks.timeline`.

"Full size" is 20,000 agents on 30 processes of an otherwise idle 32-core virtual machine, seed 32. "Local" is 4,000 agents on
6 processes and 7 cores of a busy machine, seed 3, with each process limited to 480 commits a second, which is its share of
the disk at full size. All runs use the reference WAN. They check the verdict, but do not run the verifier.

## The timeline at ae2b2c0

`medium` took 7.4, 6.1, 8.1 and 6.1 s, and `tight` 12.4 s. The second run:

| Seconds | Limit | Evidence |
| --- | --- | --- |
| 0 to 0.2 | coordinator | It builds 20,000 updates while the agents idle. |
| 0.2 to 1.6 | CPU | 28 of 30 event loops are busy with joining and offers. One full garbage collection in each. |
| 1.6 to 4.1 | **disk** | 16,000 commits a second, 0.5 s of queueing each, 8 cores in commit threads, two thirds of the loops idle. |
| 4.3 to 5.1 | timers | Acknowledgements and 20,000 polls of the leader take 20 cores and saturate the coordinator. |
| 5.1 to 5.7 | CPU | Agents apply the decision and answer. |
| 5.7 to 6.1 | network | One update in 10,000 is lost twice and costs 0.9 s. In 2% of runs one is lost three times: 2.1 s. |

An agent does not step while its commit waits, so the queue also stopped the search. A third of the votes on `medium`, and
60% on `tight`, were superseded, and nogoods waited up to 0.4 s behind them. The timers belong to the core
([step-cost.md](step-cost.md)), and garbage collection is in [transport.md](transport.md).

## The run of 14.5 s

It did not recur, and its logs were not kept, so **its cause is not proved**. It had a normal message count, a 99th percentile
of about 10.5 s, and a last answer 4 s later.

- The slow part fits a slow disk. In the run of 8.1 s the disk fell from 16,000 to 9,000 commits a second and the queueing
  rose to 0.9 s, with the same message count. That is the only difference that I saw between fast and slow runs.
- The last 4 s fit a stall of the disk just after the decision. About 400 agents a second were in a lazy commit then, and could
  not apply the decision until it finished. That is under 1% of the agents.
- Four losses in a row also cost 4.5 s, but happen to some update in one run of 5,000.
- A heartbeat timeout or a garbage collection would delay a whole process, which is 3% of the agents and would show in the
  99th percentile. A dropped frame would delay the decision, and so every agent. I saw no write-back from start-up during a solve.

Lazy commits now wait for the end of an attempt, for up to 30 s, and the disk gets 30 to 40% fewer commits. Stepping during a
commit would remove the dependence, but changes the contract in `core/io.py` that the simulator checks, and was not built.

## Backpressure for votes

A fixed vote delay cannot suit both an idle disk of one's own and a disk that 20,000 agents share. The options:

| Option | Verdict |
| --- | --- |
| A faster commit | At most 30% more commits a second, and the queue would still hold superseded votes ([storage.md](storage.md)). |
| One log for all co-hosted agents | Not built: an operator's directory would no longer hold all that it has acknowledged. |
| Step during a commit, and merge the votes that wait | Not built: it changes the durability contract, and still pays for verifying and encoding each vote. |
| **The core asks the driver before a cold solve's vote** | Chosen. To the protocol it is only a longer delay. |

A vote is a background job. It runs when the last time slice emptied the run queue and fewer than six commits are unfinished,
and an overloaded process still runs one every 100 ms. Lazy commits are background jobs too. Votes in change attempts never wait.

My first version returned `None` where the core had begun to expect `inf`. Cores restarted on every postponed vote, and the solve
still ended with a solution, after 24 s. I first blamed the search. The timeline now prints `core_error_count`.

## Each change alone

Local `tight` at cc40523 with one change undone, three alternating runs each:

| Version | Solve s | Votes | Commits | Mean commit ms | Agent CPU s | Coordinator CPU s |
| --- | --- | --- | --- | --- | --- | --- |
| all changes | 5.1, 4.9, 6.0 | 4,200-4,500 | 6,300-7,300 | 13-14 | 21.4, 21.8, 23.8 | 0.52, 0.58, 0.73 |
| no backpressure for votes | 6.6, 6.3, 7.3 | 6,300-6,900 | 8,500-9,100 | 130-190 | 25.3, 28.3, 28.6 | 0.85, 0.90, 1.03 |
| a control frame per event loop iteration | 6.2, 4.9, 5.4 | 4,200-4,700 | 6,500-7,500 | 13-14 | 24.0, 23.9, 24.7 | 0.98, 0.94, 0.97 |
| time slices of 5 ms instead of 20 | 5.0, 5.3, 6.5 | 4,100-4,300 | 5,900-6,300 | 12-13 | 20.6, 22.7, 26.1 | 0.56, 0.75, 0.91 |

- **Shared control frames** wait for up to 20 microseconds per co-hosted agent, after a burst of 16. Without that burst, three
  streams of 250 additions had medians of 0.54 to 0.59 s, with it 0.50 to 0.56 s, and at ae2b2c0 0.52 to 0.62 s: all within the noise.
- **No page cache in a store** saves 76 of a store's 157 KiB, at the same commit time. A process with 667 agents peaked at
  175 MiB instead of 224.
- **A commit as one script**: 10.3 context switches instead of 12.8 beside a busy event loop, and 785 to 857 commits a second
  instead of 732 to 740. The threads' CPU time did not fall measurably.
- **Not measured alone:** the commit pool, which replaced `run_in_executor` to know its queue's depth, and the delay of 0.25 s
  before an agent tells the leader that its long poll has ended.
- **An agent with 64 unread messages steps first.** Before, a hub got one step of at most 24 KiB per round of the run queue, and
  a round took up to 0.7 s. On `tight` with 6,700 agents, the longest sampled inbox fell from 490 to 630 messages to 61 to 65. The
  solve took 7.8, 8.9 and 15.0 s against 13.7, 8.5 and 9.3 s, so no gain in time showed. It was kept because it bounds how stale
  a co-hosted hub's view gets. It was not measured at full size, where hubs are over twice as large.
- **Time slices of 20 ms** should let more messages to one host share a write. That needs the 29 peers of a full-size run, where it
  was not measured alone.

## Result

Full size, with the changes to the core, the search and the transport up to the same commit:

| Workload | ae2b2c0: s (agent CPU s) | bf17eb2: s (agent CPU s) | Commits |
| --- | --- | --- | --- |
| `medium` | 7.4, 6.1, 8.1, 6.1 (111 to 141) | 4.8 (86), and 4.7 pinned | 33,000-39,000 to 23,000 |
| `tight` | 12.4 (234) | 8.7, 8.9 (152 to 158) | 80,000 to 47,000 |

The two commits ran on different machines of the same kind. `tight` misses its target of half of CaDiCaL's 10 to 12 s. It is now
bound by CPU for 2.4 s, by the search's rounds and the disk until 5.8 s, and by a few agents' rounds until 7.5 s. The decision and
its slowest update take the last 1.2 s. Commit threads use a fifth of the CPU time.

On two cores, `tight` with 4,000 agents took 7.3 and 10.3 s at b131896 against 13.5 and 15.2 s, and 1,020 MiB against 1,340.
Those four results were verified.

## Tried without gain

- **Huge pages.** A random memory access takes 630 ns on this machine, and 420 ns with huge pages, so I expected 10%. With
  `MADV_COLLAPSE` on the heap, local `medium` took 17.2 and 16.4 CPU seconds against 16.7 and 15.8. With glibc's huge-page
  `malloc` instead of Python's allocator, it took 15.9 and 15.7.
- **Pinning each process to a core** saved 15% of the CPU time locally, because the GIL then changes hands on one core. At full
  size `tight` took 8.9 and 8.7 s against 8.7 and 8.9, and a pinned process cannot move away from other programs.
- **Fewer calls in the mesh and the delay queue** were not tried further. Together they are 7% of the samples that hold the GIL,
  spread over a dozen functions. Decoding is 4%, encoding 2%, TLS and sockets 7%, timers 1%, and the core 55%.
- **Start-up.** Over a third of an agent process's CPU time until it is ready was ext4's `recently_deleted` search for a free
  inode, which a file system without a journal does after the previous run's directories were removed.
