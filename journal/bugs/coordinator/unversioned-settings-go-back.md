# The restore of a backup of 0.7.0 dropped settings that 0.7.0 had stored later

Suspected by the `copies` tester (a model), and reproduced by the developer (a model).

**Symptom.** The nightly time went back to the backup's, although the replaced registry, the replica and the members had the later one.

**Cause.** All settings of 0.7.0 counted as version 1.

**Fix.** A leader gives such settings version 2, and `restore` gives a backup's version 1. If no leader of this release has run, the registry with the later epoch wins, and the replaced one at a tie. Nothing dates these settings, so a registry that went back before the upgrade also wins over a later backup of 0.7.0.

**Test.** `tests/coordinator/test_unversioned_settings.py`.
