# The mirror of a damaged store replaced a restored backup

Found by the `copies` tester (a model). The new order of copies caused it.

**Symptom.** A frozen store with a flipped bit was written into a new mirror. After `restore --force` of an intact backup, the agent replaced the restored store by that mirror.

**Cause.** The comparison asked whether the store may lack saves, and never whether the mirror may.

**Fix.** Such a mirror replaces only a store that it descends from. Otherwise it is set aside.

**Test.** `test_mirror_of_a_damaged_store_replaces_no_restored_backup`.
