# Release 0.7.0 against 0.6.0 and the first version

Status: measured. The easy first night meets its goal. The changes' tail, the bursts, the hub and the CPU time miss theirs, and [change-tail](change-tail.md#the-limits) has the limit of each.

## Method

`medium` with 20,000 operators and 1,500 `mixed` changes at 100 a second, under the reference WAN, by the commands of [Performance](../../docs/performance.md#method). The versions 8213d26e, 9229f1d0 (0.6.0) and c0b1590
ran in turn on each of the seeds 9031 to 9033, which nothing was tuned on. Each used its own `chanmesh run`, and its own `chanmesh verify` accepted all nine results. The machine had 32 cores, of which up to three
ran other checks meanwhile. The only later change to the product is one condition in `watch`, which these runs do not use.

## Results

| Measure | Goal | 0.7.0 | 0.6.0 | c0b1590 |
| --- | --- | --- | --- | --- |
| First night from the first save, s | 15 | 12.3, 13.5, 11.5 | 136 to 191 in earlier runs | Not measured |
| Solve on the test-only leader, without the saves, s | | It is deleted. | 7.5, 13.7, 7.4 | 6.2, 8.1, 6.1 |
| Start-up, s. The older versions' includes the saves. | | 26, 44, 31 | 38, 42, 34 | 36, 38, 33 |
| Change, p50, s | 0.13 | 0.146, 0.144, 0.140 | 0.147, 0.153, 0.149 | 1.28, 1.21, 1.24 |
| Change, p99, s | 0.6 | 1.34, 0.58, 1.03 | 1.07, 1.95, 1.08 | 2.77, 2.44, 3.20 |
| Change, maximum, s | | 2.02, 1.22, 1.48 | 1.86, 2.75, 1.64 | 3.22, 2.75, 3.54 |
| CPU time of the run, s | 350, without the changes | 477, 473, 419 | 825, 1,023, 812 | 764, 745, 688 |

The p99 of 0.7.0 and of 0.6.0 overlap, so three runs show no gain there. The CPU time fell by almost half.

An earlier development version had needed 15.2 to 16.2 s for the first night, on another machine of the same size. 0.6.0's solve took 8.2 to 8.9 s on that one, so a part of the difference is the machine.

## Single runs

| Run | Result |
| --- | --- |
| 15,000 changes at 1,000 a second, seed 9034, verified | p50 of 0.36 s, p99 of 8.9 s, at most 9.8 s |
| The hub at 50,000 messages a second | 1.1 s stale at p50, and 2.5 s at p99 |
| The same on eaf7f683, on the same machine | 1.5 s and 3.1 s |
| `very-tight`, seed 9035, on 6e01646c, beside about 15 busy cores | Half had a verdict after 88 s, and 457 had none after 420 s |

The hub's figure was 1.04 to 1.20 s at p99 on other machines, with a quarter fewer frames a second. The comparison shows that the changes since eaf7f683 did not cause the difference.

`very-tight` took 157 s in one run of an earlier release, and a second was undecided after 272 s. The criterion of [divergence](slow-machines.md) has changed since, so **a regression is possible.** `small-operators` and `geographic` were not run.
