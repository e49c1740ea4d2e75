# The leak test found a channel's bytes in a bit plane

Found by the full test suite, after the lanes had been widened.

**Symptom.** `test_cell_names_and_channels_reach_only_the_operators_that_the_cell_is_shared_with` reported that `op0` had sent `op9` a channel of `op3`, in `LaneValues`.

**Cause.** The report was false. The test looks for each channel's four bytes anywhere in a message, and a plane of the lanes' codes happened to contain those of 1,099,506,180.
The item's `channels` were all the sender's own.

**Fix.** After a match, the test repeats the run with every channel shifted by a constant. The match counts unless the same bytes stay at the same offsets, in which case they depend on no channel.
Byte strings are still searched, and the seeds are the same.

**Test.** The failing revision passes with this check, and `test_seeded_leak_is_found` still finds its leak.
