# One neighbour's probes could stop all claim reports

Found by the design review of 0.7.0 (a model).

**Symptom.** After 50,000 probes for a future epoch, every request was dropped.

**Cause.** One limit covered all senders, and nothing expired.

**Fix.** Each sender has its own limit, beyond which its oldest message is dropped.

**Test.** `tests/clearance/test_current_facts.py::test_probes_for_a_future_epoch_stop_no_report_to_another_neighbour`.
