# A state file of 0.5.0 was replayed with a later band plan

Found by a model.

**Symptom.** After the plan's unit was halved, a catch-up of `watch` gave 150 kHz for a move to 300 kHz.

**Cause.** The file records no plan, which was taken for an unchanged one.

**Fix.** Under a band plan, a catch-up from such a file goes straight to its last run. Comparing the stored frequencies failed: 0.5.0 stores none.

**Cost.** That one catch-up omits its intermediate changes even if the plan is unchanged.

**Test.** `tests/product/test_watch_upgrade.py`
