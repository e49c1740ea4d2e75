# Why some figures of the privacy page are higher than in 0.6.0

`python -m benchmarks.disclosure` was run again for 0.8.0. Its figures are means of three seeds. Four are higher than on the page of 0.6.0, so those were
repeated on both releases with more seeds. The table has the mean share of a list, with its standard error.

| Workload | Page, 0.6.0 | Page, now | Seeds | 0.6.0 | Now |
| --- | ---: | ---: | ---: | ---: | ---: |
| `geographic` | 21% | 23% | 8 | 24.6 ± 1.7 | 25.3 ± 1.4 |
| `overfull-subset` | 61% | 62% | 12 | 59.3 ± 1.2 | 62.2 ± 1.5 |
| `private-sites` | 92% | 95% | 16 | 91.8 ± 0.7 | 94.7 ± 0.9 |
| `private-tables` | 93% | 95% | 16 | 92.2 ± 0.6 | 94.0 ± 0.4 |

The first two differences are within 1.5 standard errors, so these runs show no growth. `town-buildings` was 100% before too, and `small-operators` fell from 96%.
A follower of nogoods decodes a higher share of its cases in five instances, but fewer cases than in 0.6.0 in four of those.

## The two small refutations

A bisection on `private-tables` ends at 71bdabe3, which batches first revisions. Since then the first search is not `is_cold`, and only a cold search waits
longer before it stalls (`search/stall.py`). In three seeds, backtracking alone had refuted the instance with no region. After that commit, two of them started regions, whose
lanes and spaces showed 15 and 28 of about 193 channels first. `private-sites` was not bisected.

The first guess, that a refuted batch is searched again, was wrong: the share at the first empty nogood is already the final one.

## Not fixed

Giving a batch the cold threshold would delay the regions of every first night, which that batching was tuned for. It was not tried. It would also leave both
rows above the textbook search (88%), which 0.6.0 exceeded without any region. `test_small_refutation_reveals_no_more_than_textbook_abt` stays an expected failure.
