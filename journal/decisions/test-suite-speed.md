# A test suite that passes on a slower machine

## Problem

CI failed in one test of 6,048. A simulated solve by textbook ABT, the baseline of the disclosure test, exceeded `cpu_limit_s=60`. It takes 31 CPU
seconds on the development machine. The suite took 13 minutes, and ended with a few sweeps of seeds while the other workers were idle.

## The baseline has no regression

The first guess was a slower simulator. It was wrong. The profile is flat, and a message costs about what it did. The two seeds of the test lie in the
heavy tail of a static order, and the batched first night has moved them further into it.

| `geographic`, 60 operators, textbook ABT | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| Messages, seed 1 | 22,362 | 70,517 |
| Messages, seed 2 | 34,122 | 117,022 |
| Messages, seeds 3 to 10 together | 26,568 | 25,283 |

The runs now have a budget of simulator events: 750,000 for the baseline, which had 780,000 in 60 CPU seconds, and 100,000 for the default search.
Seed 2 uses 431,000 events and 479 of its 600 simulated seconds. No clock enters a seed's result unless `charges_cpu` is set.

## The order of the tests

The tests take 5,200 s in total. With 22 workers all but 8 tests had ended after 230 s, and the run after 386 s.

| Option | Result |
| --- | --- |
| One case for each range of seeds | Rejected. The sweeps assert totals over all their seeds. |
| The three sweeps with faults in three processes each | Adopted. They took 98 to 142 s in one process. |
| `--dist load` with the slow directories first | Not tried. All tests on real processes would run at the same time. |
| Each worker starts with a test that is marked `long` | Adopted. Work stealing goes by the number of tests, so it splits a queue of long ones last. |
| 16 workers instead of 12 | Adopted. A worker and its children use 0.8 cores on average. |
| Reused decoders in `decode_message` | Adopted. Building one for each message was 8% of the disclosure test. |

`make test-quick` takes 90 s on two cores.

## Real processes under load

The 1,850 tests of the packages with real processes or sockets ran on four cores, once with 8 workers and once with 12 to 15. That slows them by
factors of about 2 and 4. Three failed, and each showed a fault of the product.

- **A replay of `watch` omitted the channels in force at a new unit or origin,** in 6 of 120 loaded runs. The agent records a plan with its next update,
  which may already have the plan's own epoch. The feed now replays the result that is in force at the recorded epoch.
- **An agent with 50,000 constraints on a link lost its session.** Only rules and channels made it ask for a longer heartbeat timeout. Constraints and a
  large peer message now do too. On a fifth of a core, the test failed in one of two runs before, and in neither afterwards.
- **An agent with 200,000 rules lost its session** at the higher load. Its longest step took 3 to 4.8 CPU seconds, and the test allows 8. Loading the rules
  fell from 2.5 to 1.8 s, mostly because each lookup of a cell had built a new one. The conflict graph fell from 1.4 to 0.8 s, since it no longer looks for a
  forced channel under a narrow separation. This test has the smallest known margin: its verdict still depends on the speed of the CPU.
