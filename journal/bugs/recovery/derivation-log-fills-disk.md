# An undecided search filled the disks of its participants

Found by a model.

**Symptom.** A neighbour's undecided change grew two stores by 5 MiB a second, and they kept their size after its `revert`.

**Cause.** Every nogood is a row until its attempt ends, and nothing limited their rate. The store never released free pages.

**Fix.** The spaces and backtracking each pause while their rows exceed an allowance, which grows by a constant whenever the attempt's age doubles: together 80 MiB after ten minutes,
245 MiB after a day and 450 MiB after a year. A restart keeps the count. A store whose pages are three quarters free after a deletion is vacuumed.

A constant limit was rejected. An audit needs the whole proof, whose size has no polynomial bound, so some contradictions would never be refuted. Deleting evicted nogoods was rejected
because another agent may have used them as premises.

**Cost.** A proof that needs more than the allowance at one agent takes twice as long for each further 16 MiB. `private-graph` and `private-sites` with 20 operators (seed 41) were refuted
in about 33 s, with under 3 MiB at any agent. That cost was too high, so [spare disk space now adds to the allowance](../core/log-allowance-stalls-refutation.md).

**Test.** `tests/search/test_step_bounds.py`, `tests/agent/test_store_size.py`
