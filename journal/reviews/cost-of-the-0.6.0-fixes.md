# What the fixes of 0.6.0 cost

4406ac5 (0.5.0) and ab4adb3 alternated on an otherwise idle 32-core AMD EPYC virtual machine, three runs each.

```sh
chanmesh generate medium --seed 9101 --output scenario.jsonl --changes changes.jsonl --change-count 150
chanmesh run scenario.jsonl --changes changes.jsonl --output result.jsonl --report report.json \
    --rtt-ms 100 --jitter-ms 20 --loss-percent 1 --reorder-percent 1
chanmesh verify scenario.jsonl result.jsonl --changes changes.jsonl
```

All six results, of 20,000 operators, were verified.

| Measure | 4406ac5 | ab4adb3 |
| --- | --- | --- |
| Cold solve, s | 8.16, 6.88, 6.51 | 9.56, 9.42, 10.15 |
| Change, median, s | 0.145, 0.144, 0.144 | 0.147, 0.148, 0.148 |
| Change, p99, s | 0.46, 0.56, 0.45 | 0.54, 0.56, 0.66 |
| CPU time of the whole run, s | 812, 821, 807 | 1,016, 1,044, 1,060 |
| Bytes between agents, MB | 29.7, 29.2, 29.8 | 35.0, 35.8, 35.9 |
| Peak memory, MiB | 6,209, 6,157, 6,191 | 6,698, 6,724, 6,726 |

By the medians, a cold solve takes 39% longer and a change 2%. CPU time is up by 29%, traffic by 21%, and memory by 9%.
No run attributes these to single fixes. At 486a7e6, the same method gave 6% for a cold solve and 11% for CPU time, so most of both came later.
One of those later fixes syncs the store before a search shows a new channel.
