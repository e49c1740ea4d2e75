# `?after=` skipped the results that a full disk had reported

Found by a model, with `history_load.py --operators 12 --channels 4 --seed 95002` under lost stores and registries.

**Symptom.** After a full disk and a lost registry, `?epoch=N` gave three results with other `unbound` and `excluded` lists, which the feed left out (A8). No change of channels was skipped.

**Cause.** Those [results from memory](../recovery/full-disk-forgets-reported-epoch.md) have a table of their own, and the feed read only the history's entries.

**Fix.** The feed also returns a result of that table that differs from the one before it.

**Test.** `tests/core/test_kept_result_feed.py`. The run was not repeated with the same scheduling.
