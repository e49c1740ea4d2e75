# A backup of 0.5.0 that resumed unbound the terms that a neighbour had accepted

Found by running the reproduction scripts of 0.6.0 against the shared records. It was a regression.

**Symptom.** A member edited a constraint and took a backup on 0.5.0. Its neighbour then accepted the earlier terms. After the upgrade the member restored that backup, which had its last revision, and resumed. The accepted terms no longer bound, and the member moved onto the neighbour's channel.

**Cause.** A store of 0.5.0 has no list of earlier terms, so its conversion derives one from the neighbour's end of the link. The backup's end predated the acceptance. Only a frozen store took the earlier terms from the adopted record.

**Fix.** A resuming store takes them too.

**Test.** `tests/recovery/test_conversion.py::test_backup_without_a_list_of_earlier_terms_takes_them_from_the_record`
