# What the fixes of 0.6.0 cost

4406ac5 (0.5.0) and 486a7e6 alternated on an otherwise idle 32-core AMD EPYC virtual machine, three runs each. Later fixes are not included.

```sh
chanmesh generate medium --seed 9101 --output scenario.jsonl --changes changes.jsonl --change-count 150
chanmesh run scenario.jsonl --changes changes.jsonl --output result.jsonl --report report.json \
    --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl --changes changes.jsonl
```

All six results, of 20,000 operators, were verified.

| Measure | 4406ac5 | 486a7e6 |
| --- | --- | --- |
| Cold solve, s | 6.72, 6.43, 6.70 | 8.05, 7.11, 6.97 |
| Change, median, s | 0.141, 0.142, 0.141 | 0.147, 0.144, 0.145 |
| Change, p99, s | 0.44, 0.44, 0.64 | 0.47, 0.44, 0.56 |
| CPU time of the whole run, s | 749, 837, 862 | 930, 958, 893 |
| Bytes between agents, MB | 29.7, 29.5, 29.2 | 35.3, 35.2, 35.0 |

By the medians, a cold solve takes 6% longer and a change 3%. CPU time is up by 11%, and traffic by 19%.
No run attributes these to single fixes. The host was short of CPU in the first and third runs of 486a7e6.
