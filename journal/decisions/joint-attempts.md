# Joint attempts that do not replace a change's own

Status: partly replaced. Joint attempts remain for changes that need each other. A [shared search](shared-search.md) has replaced their merges.

## Problem

In 0.4.0 a [merged attempt](merged-attempts.md) replaced its initiators' attempts. That broke P8 in two ways: an undecidable change delayed the others by 480 s,
even on idle agents, and cancelling the attempt cancelled every change in it. `tests/core/test_merges.py` shows both with a search of known duration.

## Options

| Option | Why not, or why |
| --- | --- |
| No merging | A town is solved once for each change. `withdrawal-disk` left 109 to 240 changes open. |
| A shorter timeout than 480 s | At 240 s the hubs had four attempts over all towns. Any timeout delays a change that could have searched on idle agents. |
| Bisecting a lasting merged attempt | Not built. It cannot tell a long search from an undecidable one, and cancellation stays shared. |
| A joint attempt beside the own ones, which always continue | P8 holds trivially, but the load that merging was to remove stays. |
| **The same, and an own attempt yields only at an overloaded agent** | Chosen. On idle agents no change waits. At an overloaded one the changes share its CPU anyway, and turns replace equal shares. |

A change's state now depends only on its own attempt, on epochs and on proofs. Merges and dependency cycles use one kind of attempt and one backoff table, so the
merged attempts' timeout, failure counts and flag are gone.

What remains: among n changes at an overloaded agent, the last one waits 30 + 8(n + 1) s for its first turn of 16 s, and all but the 30 s double with each yield. Each yield also
discards a search. If the overload lasts, and the joint attempt never ends, a change can therefore take longer than with equal shares: 478 s instead of 300 s for the fourth of five, if it needs 60 s.

The minimum of four changes is a judgement: for three, the joint attempt is a quarter of the load and can save at most two searches. Its measurements were not kept.

## Why there is no new Spin model

A joint attempt adds no rule for committing or refuting, and the models already allow every behaviour that it has.

- `commit.pml` has no initiators. Any votes of distinct agents may form an attempt, an agent may have several live votes, and each may change its own
  channels. A joint attempt is such a set of votes. A change that is in its own attempt and in a joint one has two live votes, and the state version makes the
  second stale once the first commits (`NO_STATE_VERSION`, `NO_STATE_REBASE`).
- `refutation.pml` lets the search claim any proof at any time, also one with several owners. `NO_FAILURE_ALONE` shows that refuting all its owners is wrong.
- A yield and a cancellation are aborts. In both models no vote or proof ever has to be used, so every abort is covered.

The models check no delays. Those are tested with searches of known duration, for 4 to 12 changes.

## Wrong guesses

- The count of yields belonged to a revision. An operator that saved every second then never got a turn longer than 8 s. It now lasts until a commit.
- `yield_count` took the position of `is_merged` in `AttemptId`, which proofs and resumed attempts store. Every such row of 0.4.0 would have failed to decode.
- At first any overloaded participant made an attempt yield, and one of four operators without a search did. Now only an agent that searches in it does.

## Checks

With `merge_delay_s=0.05`, `min_merge_overlap=0`, `min_merged_count=2`, turns of 0.1 s and every agent overloaded, seeds 7120000 to 7120399 pass plain, with `--faults` and with `--losses`.
They have 753 merges and 7,192 yields.

## Changes to `small-operators`

Chaos runs on two or three cores of a shared machine, with a trace of every closure and peer timeout. After the last repair, 6 to 12 changes remain, and each of their attempts
reaches nearly every operator. In 900000048 CaDiCaL solved each of the eight changes, and all together. The same documents had no verdict from cold in 40 CPU seconds of
the simulator, although the initial ones took 4 s. So the search bounds these runs. The protocol wasted time in three ways:

| Cause | Evidence | Change |
| --- | --- | --- |
| An agent joined an attempt that had just closed, got no answer, and marked a live peer as unresponsive. Its next searches fixed that peer, whose first frame then aborts them. Its polls, which report closures, were 30 s apart. | At least 3 of the 4 timeouts after the repair, in one run. Another run lost a joint attempt of 45 s, probably so. | The first retransmission to a needed peer is reported to the leader, which answers with the closure. |
| The turns left the joint attempt about a third of the CPU. | Two or three own attempts were open beside it. | It searches alone for 30 s first. Spacing the turns twice as far gives it as much, but by the formula, the fourth change of a group would then need 668 s for a search of 60 s, instead of 478 s. |
| A joint attempt was blocked by a member that had lost its disk, and was reopened with the same changes. | 900000027: four times, after 20 to 31 s each, and the own attempts yielded in between. | The next ones take at most half of its changes while that member is unavailable. A limit that lasted until the verdict would have outlived short outages. The first version took a member with a refuted document and no state for available, and merged the halves again. |

A peer that returns still aborts the attempts that have fixed it. That was the commonest abort during the faults, but it costs one restart for each outage, and came at most about 15 s after the last repair.

### Results

Seconds from the last repair to the last verdict; the limit is 120. One run each, on a loaded machine. Real processes do not repeat a schedule, so no row isolates a change.

| Version | Cores | 900000027 | 900000041 | 900000048 | 900000069 | 900000083 |
| --- | --- | --- | --- | --- | --- | --- |
| Joint attempts with 0.4.0's search | 1 to 3 | | 5 | **failed**; 102 | 8 | **failed** |
| With drafts of the new search, while the three changes were made | 2 | **failed three times** | | 76 | | under 120 |
| With all three, [the run queue's fix](agent-overload.md#extra-turns-in-the-run-queue) and the new search | 2 | **failed** | 7 | 71 | 7 | |
| The same | 3 or 4 | 41 | | | | 47 |

It is not closed. Two new seeds failed with the last version: 930000003, which took 114 s when it was repeated, and 2000000138, which was not traced. In 900000027 and 930000003, a member has lost its disk and
has only a refuted document, so its channels are fixed. Showing that a change needs it to move is then a refutation over nearly all operators: two such attempts took 102 and 108 s, with no restart.

## Withdrawals

`withdrawal-disk` at a tenth of its size, seed 1, two processes on four shared cores, with 0.4.0's search. Replacing attempts (26ad917) left 21 changes open at 300 s, and ordinary additions had a p99 of 2.35 s.
Joint attempts with the run queue's fix (d389ed7) decided all in 184 s, with a p99 of 3.11 s; an earlier run had 186 and 1.92 s. [Agent overload](agent-overload.md#extra-turns-in-the-run-queue) has the other runs.
The full size was not run. The merged attempts' own entry has 94 s for this case, with three processes, so one run says little.
