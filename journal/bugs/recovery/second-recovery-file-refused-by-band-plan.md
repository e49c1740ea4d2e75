# A recovery's second file was refused for a channel that the revision in force lists

Found by a model.

**Symptom.** After a lost disk and a refuted first file, the document in force exited with 2.

**Cause.** Only the first replacement could list withdrawn channels.

**Fix.** Every replacement can while the store lacks the document in force. No cell moves onto such a channel.

**Test.** `tests/product/test_lost_disk.py::test_second_file_of_a_recovery_may_list_a_withdrawn_channel`
