# 0.7.0 on separate machines

Status: the questions are written down, and the runs have not begun.

## The questions

1. **Do the promises hold with a process for each agent, real packet loss, real power loss and lost disks?** On one machine, hundreds of agents share a process and its connections,
   loss is a simulated delay, and SIGKILL keeps unsynced writes. Recovery, batches, held saves and clearance are all newer than the last run on
   [999 machines](fault-tests.md#030-on-999-machines). The brief's test has 20,000 operators on 1,000 machines. A rehearsal has the same 20 agents on each of 20 machines.
2. **Do the national targets hold when the CPUs are not shared, and are the answers right?** The [earlier runs](national-scale.md#the-question-for-separate-machines) were not verified.
   A first night of 100,000 operators costs over 2,000 CPU seconds, which 32 cores cannot supply in 60 s. About 27 machines can.
