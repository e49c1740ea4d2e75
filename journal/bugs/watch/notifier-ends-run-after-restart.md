# After an agent's restart, a notifier caused two hooks for one cell

Found by the `history` tester (a model).

**Symptom.** The second hook released the channel that the first was still setting.

**Cause.** The notifier reconnected first, got the runs, and its empty list of running ones ended the other watcher's run.

**Fix.** Only a confirming watcher ends runs. A person does so only once no lease from before the start can exist. A cell with a running hook gets no run.

**Test.** `tests/product/test_watch_instructions.py::test_other_client_ends_no_run_before_its_watcher_has_reconnected` and `test_notifier_takes_no_run`.
