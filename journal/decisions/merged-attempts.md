# Merging attempts that search the same area

This describes 0.4.0. [Joint attempts](joint-attempts.md) replaced its rules.

## Problem

Each change is an attempt of its own. `withdrawal-disk` leaves about 240 of them open in 35 towns, and 109 to 240 had no verdict at 600 s.
[Pausing regions](search-regions.md#concurrent-attempts) had failed. All figures here are single runs of seed 1 on real processes, with the reference WAN.

## Merging or serializing

`python -m benchmarks.matrix withdrawal/withdrawal-disk.change --scale 0.1 --processes 3`: 2,000 operators, one full town and three open ones,
on a shared machine. The three variants differ only in what the leader does with a group of overlapping attempts.

| Variant | Result | CPU |
| --- | --- | --- |
| Nothing | 6 attempts open at 181 s | 530 s by then |
| Serializing: the younger attempts are closed as blocked on the oldest | 2 changes open at 210 s | 369 s |
| **Merging** | All decided after 94 s | 219 s |

The serializing variant was three lines and is not committed: `close_attempt(each, ABORTED, group[0].id.initiators)` for `group[1:]`. Its changes retry after
the backoff of a blocked change, so it idled for up to a minute, and a queue would do better. It would still solve a town once for each change that the
earlier solutions did not happen to satisfy, and an undecidable change would need a timeout there too.

## The full-size withdrawal

20,000 operators on four 8-core virtual machines. Each row adds to the previous one. The first four runs were stopped early.

| Variant | Attempts, changes open after about 60 s | After about 180 s | Aborts in the first minute |
| --- | --- | --- | --- |
| Merge if the cosine of the searching operators is 0.5 | 142, 234 | 110, 208 | |
| Overlap counted against all participants; an agent steps every due search, not one; its searches share a sync | 117, 242 | 78, 218 | 362 |
| Long inboxes are received first, and a timeout closes a stream's window | 99, 244 | 68, 226 | 340 |
| Other operators' young attempts wait during a backlog; idle engines are kept while others are busy | 198, 245 | | 326 |
| **A merged attempt starts with 32 s timeouts, and retries together** | 53, 249 | 6, 63 | 145 |

- Merging alone gained nothing. The three hubs have cells in every town, and passed the peer timeouts of 4 to 64 s. Each abort dissolved a merged
  attempt into separate retries, which loaded the hubs further.
- Two guesses were wrong: that the hubs lacked steps, and that they waited for syncs. Both were true, and fixing them changed little. The largest hub's inbox
  held 36,000 frames, a minute's worth, and it received 400 a second. It spent 30% of its CPU on building engines, mostly for attempts that were long over,
  and 9% on receiving. With the fourth row it received 2,500 a second, and had caught up after 60 s.
- In the end, first tries step during a backlog and retries wait, so that an ordinary change that needs the hub is not postponed.
- In the last run, only the three hubs' changes were open after 250 s, as one attempt. A town's attempt may use the withdrawn channels for the hubs' cells, which
  makes it easy. The hubs' attempt then has to solve all ten full towns, like `onair-disk`, with the largest hub 70% busy. Two were open at 600 s.
  Ordinary additions had a p99 of 2.3 s.
- That run let the initiators search alone again after 240 s. The hubs then had four attempts over all towns, and steps of 1.8 s instead of 0.5 s. Hence 480 s.

## Results at 023e1a7

They precede the cheaper lanes and the pacing by inbox delay.

| Case | Result | Ordinary p99 |
| --- | --- | --- |
| `withdrawal-disk` | 13 changes open from 255 s until the run ended at 510 s, in one attempt. A hub's attempt was merged with a town's before it had spread, so ten small operators shared the hubs' outcome. | 1.88 s |
| `additions-disk` | 3 of 36 open at 596 s, in one attempt. The median was 18 s. At 240 s, 4 attempts were open, against 7 before. Two merges each restarted a search of 199 s. | 1.01 s |

Neither unfinished withdrawal could be read for verification within 60 s.

Chaos runs of `small-operators` with `--processes 3 --duration 45`: seeds 633202, 634903 and 635302 pass with 100 operators, and 634707 with 200.
635008 with 200 fails P6: its attempts were still being merged 100 s after the last repair, and two were open at 120 s. The backoff after merges that the faults
had aborted is the suspected cause. Only 633202 is known to have had the options of its original run, and 635407 was not run.

With `merge_delay_s=0.05` and `min_merge_overlap=0`, 700 simulator seeds, 1,000 with `--faults` and 500 with `--losses` pass, and 653 of them merge attempts.
Eight `--liveness` seeds pass at an earlier commit, and merge none.

## Between a solution and its commit

`additions-disk` had one stale vote and no reservation in 600 s, beside five ordinary additions a second. The withdrawal had 461 stale votes and 116 reservations
in 22,753 commits, and one of each in its last four minutes. Nothing was changed there.

## Rules

| Question | Choice | Rejected |
| --- | --- | --- |
| When | The younger ages add up to half of the oldest, so the repeated work pays for the restart | A fixed window restarts a nearly finished search for one late change. |
| Which | A third of each attempt's searching operators are in the other | Containment would merge every town into a hub's attempt. Comparing only the searching operators misses attempts that wait for a hub. |
| An operator with several attempts | All are merged | Merging only its oldest left four merged attempts with the same busy operators, and chaos seed 633202 failed. |
| An undecidable member | The others also search alone after 480 s, and the merged attempt continues | Bisection was not built. It discards or competes with a search that is only long. |

A merge only closes attempts and opens one with several initiators, which the leader could do before, so the Spin models are unchanged.
