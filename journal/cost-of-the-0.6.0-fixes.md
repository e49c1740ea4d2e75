# What the fixes of 0.6.0 cost

4406ac5 (0.5.0) and 09b6506 alternated on an otherwise idle 32-core AMD EPYC virtual machine, three runs each. Later fixes are not included.

```sh
chanmesh generate medium --seed 9101 --output scenario.jsonl --changes changes.jsonl --change-count 150
chanmesh run scenario.jsonl --changes changes.jsonl --output result.jsonl --report report.json \
    --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl --changes changes.jsonl
```

All six results, of 20,000 operators, were verified.

| Measure | 4406ac5 | 09b6506 |
| --- | --- | --- |
| Cold solve, s | 8.11, 6.71, 6.33 | 7.47, 7.79, 7.30 |
| Change, median, s | 0.143, 0.143, 0.145 | 0.144, 0.146, 0.143 |
| Change, p99, s | 0.45, 0.58, 0.45 | 0.46, 0.56, 0.43 |
| CPU time of the whole run, s | 835, 834, 799 | 857, 946, 885 |
| Bytes between agents, MB | 30.2, 30.2, 29.8 | 35.7, 34.9, 34.8 |

The median cold solve takes 1.11 times as long, which is within the spread of 0.5.0. CPU time is up by 6%, and traffic by 16%.
No run attributes these to single fixes. The host was short of CPU in the first run of 4406ac5 and the second of 09b6506.
