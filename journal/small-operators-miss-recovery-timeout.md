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
  beside two members that stayed unavailable. Relaxed and joint attempts never yield (`core/agent/attempt/table.py`), so nothing bounds how many share the CPU.
- **Not known.** Whether the third run would have ended, and why those two members stayed unavailable. Their own attempts were restarted repeatedly.
- **No fix was attempted.**
- **Test.** An expected failure shows that seven relaxed attempts all keep searching through 120 s of overload. It covers neither joint attempts nor the recovery time:
  `tests/core/test_search_contention.py::test_relaxed_attempts_yield_at_an_overloaded_agent`
