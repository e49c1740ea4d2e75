# A cell waited for a channel that its neighbour had never used

Found by the simulator (seeds 71012316 and 71012337 with `--faults --radios --withdrawals`).

**Symptom.** The wait lasted until a person confirmed.

**Cause.** The neighbour's cell had to stay on a withdrawn channel, for which no run was issued, so nothing released its earlier target.

**Fix.** Until the deadline, a run may repeat the confirmed channel.

**Test.** `tests/clearance/test_deadlines.py::test_cell_that_stays_on_its_channel_releases_an_earlier_target`.
