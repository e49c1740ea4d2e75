# Old failures that had no test

## Simulator seeds

A seed's faults depend on the protocol, so a pass on later code shows little. For 29 seeds that were never traced, the faults and options were recorded at a commit where the seed fails,
and then replayed there and on 0.6.0: 26 of [6cfa41e](../decisions/fault-tests.md), and loss seeds 801007344, 2002001313 and 2013001439.

| Replay at the old commit | On 0.6.0 | Seeds |
| --- | --- | --- |
| Fails | Passes | 21, which are now in `tests/simulator/timed_seeds.jsonl` |
| Fails | Fails, with another symptom | 645402407: [an open bug](../bugs/recovery/replacement-undated-beside-returned-registry.md) |
| Passes, so it shows nothing | Passes | 643000432, 643202130, 644703366, 644703622, 645202532, 645403619, 2013001439 |

In 801007344, `opg10` was `blocked` on a lost member. Its change now commits, so that pass needs no exemption of the oracle.
The old causes were still not traced one by one, and the chaos runs among the old failures cannot be replayed.

## A link that was unverified for 6.5 s

Chaos run 2000000099 found it in its final nightly run. Both ends must list such a link (P12), and no promise limits a repair to 6.5 s. The run now waits for links within the same 120 s as for changes.
The [two avoidable delays](../decisions/recovery-by-copying.md#links-that-stay-unverified) have tests: `test_stale_vote_is_repeated_if_its_second_copy_is_lost` and `test_blocked_repair_is_retried_when_a_blocker_returns_that_is_no_neighbour`.

## A failover without spare CPU time

`python -m benchmarks.recovery --operators 8000 --replicas 5 --workers 2`, with all its processes on two cores of a shared machine:

| Fault, twice each | First epoch | Every agent has a session | Every change is decided |
| --- | --- | --- | --- |
| The leader is killed | 7.3 s, 5.9 s | 29.6 s, 28.0 s | 29.6 s, 28.2 s |
| Its machine stops answering | 7.9 s, 8.2 s | 41.1 s, 33.4 s | 41.1 s, 34.2 s |

That is as slow as the [earlier 47 s](../decisions/recovery.md), and all four runs ended by themselves. A new leader decided within 9 s, and the rest was the agents' reconnection.
P4 lets a fault delay solving, and no promise gives a time for that reconnection. So this has no expected failure.

## Overloaded chaos runs at 1f9247d

Two of the four `small-operators` runs missed the recovery timeout, on a busy machine. Seed 14100000009 then ran side by side on two commits, once with one replica and once with three.
0d77ed6 failed with three and passed with one, and bbbc45a's product code failed both. Four runs do not show whether the later fixes made it worse.
