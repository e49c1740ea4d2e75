# The simulator's administrator forgot an announcement that the product kept

Found by the simulator (seed 48002237 with radios, faults and withdrawals), which passes in 0.7.0.

**Symptom.** `P13: no progress: a/c0 is on 1; expected 2`. The announced withdrawal never started.

**Cause.** A publication that leaves the channels unchanged [keeps the announcement](../../decisions/schedule-commands.md), and no plan counts as a plan
with every channel. The administrator's model took every first plan for a change, and stopped advancing the schedule. The product was right.

**Fix.** The model compares only the withdrawn channels.

**Test.** `test_first_plan_with_every_channel_keeps_the_announced_withdrawal`.
