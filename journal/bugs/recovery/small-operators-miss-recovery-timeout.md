# Chaos runs of `small-operators` miss their 120 s on few cores (open)

- **Found by** chaos run 4000000063.
- **Trace.** Three runs of `chanmesh chaos run --kind small-operators --operators 200 --seed 4000000063 --processes 2`, with a longer `--recovery-timeout`, on cores that other work shared:

  | Cores | Load | All changes decided after |
  | --- | --- | --- |
  | 2 | Default | 55 s |
  | 1 | Default | 266 s. One joint attempt of 11 changes and 146 voters ran for 188 s, and committed. |
  | 2 | `--rate 20`, reference WAN | Not within 420 s, at 50 agents. One blocked change should have been refuted. |

- **Cause.** As far as traced, a shortage of CPU time that concurrent searches multiply, and no deadlock. In the third run both large agent processes were busy.
  Twelve attempts, each with nearly all members, stayed open for over 300 s without a restart, and no epoch was decided for six minutes. Seven were relaxed attempts,
  beside two members that stayed unavailable. Relaxed and joint attempts never yielded (`core/agent/attempt/table.py`), so nothing bounded how many share the CPU.
- **Not known.** Whether the third run would have ended, and why those two members stayed unavailable. Their own attempts were restarted repeatedly.
- **Fix.** At an overloaded agent, all relaxed searches but one yield after a turn that doubles, and pause for twice their duration, up to 300 s. One of the oldest continues, because a hard
  refutation overloads its agents by itself, and would otherwise be repeated for nothing. A relaxed search with a solution is [no longer repeated](../privacy/blocked-change-keeps-disclosing.md).
- **Not changed.** Ordinary joint attempts yield only [an extra engine](../search/search-waits-behind-undecidable-ones.md). They can commit, and the own attempts yield to them.
- **Result.** That is not enough. With `--recovery-timeout 180`, on a shared machine, two runs before the fix and two after it all failed: 46 and 52 agents had no covering epoch before, and 51 and 53 after.
  One run before it ended with three relaxed attempts open, and those after it with none and one. But two or three joint attempts over most members remained, beside six or more turns.
- **A later trace** of the third row, with `--recovery-timeout 600`, failed too: no epoch in about ten minutes, and two blocked changes that should have been refuted. The two unavailable members had lost their disks,
  and their replacements were among the 33 undecided changes. Six joint attempts covered nearly all members, and five of them ran throughout. By reading, they did not merge because a joint attempt that a lost member blocks is bisected.
  Their initiators' turns added about twelve searches, so each had about a tenth of a core. All that were watched kept spreading, so this is thrashing and no deadlock.
  Not tried: an overloaded agent could serve the searches of lost members first, which would let the others merge.
- **Seeds 14100000002 and 14100000009** were traced with the leader's status every 4 s, a profiler and the hosts' counters. Two runs at a time shared six cores of a loaded machine.

  | Version | 14100000002 | 14100000009 |
  | --- | --- | --- |
  | 0d77ed6f | 1 of 1 within 120 s (92 s) | 1 of 1 (111 s) |
  | Before [the merges' fix](../core/blocked-pairs-prevent-merges.md) | 0 of 2 | 1 of 4 (40 s) |
  | After it | 1 of 3 (40 s) | 4 of 7 (86 to 99 s) |

  Real processes do not repeat a schedule, so these few runs neither show nor exclude a regression since 0d77ed6f. No fsync runs in an event loop. A process made about 22 commits a second,
  for 19 or 66 agents, and its commit threads had 12 to 19% of the samples. The regions' searches had over 40%. No trace showed a livelock.
  In 14100000009, one joint attempt over all 200 operators takes 55 to 110 s beside its initiators' turns, on three busy processes. In 14100000002 the processes were half idle in one sample,
  and a single search beside one to three lost members took 40 to 106 s. A change that has no solution stays `blocked` until such a search has refuted it, or has restored its blocker.
  The violation "waits for no member that has lost its rules" appeared only beside a missed timeout. In the run examined, the checker's last read of that member was from an earlier epoch.
- **Tests.** `tests/core/test_search_contention.py`. What remains is the expected failure in `tests/core/test_shared_cpu.py`, where a hub's searches share one simulated CPU.
  Five changes commit in 100 s one after the other, and in 200 s if they are saved 2 s apart. It models the repeated work, and does not replay the chaos run.
