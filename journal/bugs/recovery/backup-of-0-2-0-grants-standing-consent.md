# A backup of 0.2.0 granted standing consent

Found by a model.

**Symptom.** After the restore of a backup from before a neighbour joined, revision 1 had `shared_with`, an unaccepted request bound, and a cell was retuned.

**Cause.** The conversion derives consent from the store's links, and gives standing consent where there is none. The backup's links differed from those at the upgrade, and the neighbours' copies could only add consent.

**Fix.** A neighbour's copy of the own end that has restricted cells comes from a converted store, so it is later than the backup. Consent on those cells that the copy lacks is removed from the revision in force before the link is repaired, and from a later saved document by a further revision. A first attempt asked only the neighbours of the revision that the backup had in force, and failed on a backup that had not applied its commit. Costs: the document shows the derived consent until that neighbour is online, and a save meanwhile that only repeats it does not keep it.

**If the neighbour has lost its copy too,** the derived consent stayed. Only a converted store gives the registry a fingerprint, so one that differs shows another conversion.
The agent then removes the standing consent on the cells that its constraints name, and reports a lost revision, so that the operator states its consent. A first attempt compared
the fingerprint when the copy arrived, and by then the backup's report had replaced it. Cost: one `apply`, which must repeat standing consent that was real.

**Test.** `tests/core/test_converted_consent.py::test_backup_with_outdated_links_adds_no_consent` and `test_backup_of_format_1_adds_no_consent_after_the_neighbour_loses_its_disk`.
