# What the testers found while 0.8.0 was written

Each tester is a model that used the product through its documented interfaces, and wrote one script for each find. The attribution to a fix is model-labelled.

| Tester | Tested | Finds | Caused by a fix of 0.8.0 |
| --- | --- | --- | --- |
| `interfaces` | 0.7.0 | 16 | |
| `operations` | 0.7.0 | 13 | |
| `record` | 0.7.0 | 10 | |
| `hooks` | the fixes | 12 | 10 |
| `copies` | the fixes | 10 | 1 |
| `saves` | the fixes | 8 | 5 |
| `gate` | the fixes | 12 | 5 |
| `sheets` | the fixes | 6 | 4 |
| `moves` | the fixes | 2 | 2 |
| `repairs` | the repairs of those finds | 4 | 4 |
| `rules` | [the replaced rule](../bugs/core/blocked-save-drops-replaced-rule.md), for six minutes | 5 | 4 |
| `guard` | [rules beside held saves](../decisions/rules-beside-held-saves.md) and replicas | 9 | 6 |
| `guard2` | the repairs of those finds | 10 | 6 |
| `guard3` | the repairs of those, for ten minutes | 3 | 2 |
| `tail` | [the faster first nights](../decisions/crowded-nights.md), with kills and pauses | 2 | 0 |

No tester came back without a find. The finds that are still open are in the README's known issues.

One simulated run of 20,000 operators on the reference WAN, with seed 8102 at e10080bf, solved in 12.56 s of simulated time and was verified. Its 1,500 changes had a p99 of 0.65 s.
