# The log's allowance stalled a refutation that 0.5.0 finished in a minute

Found by the `search3` tester (a model).

**Symptom.** A contradiction of 31 cells was `pending` after ten minutes. 0.5.0 refuted it in 36 to 63 s, with stores of up to 117 MiB.

**Cause.** The [allowance](derivation-log-fills-disk.md) grew by 24 MiB for each doubling of the attempt's age, however much disk was free. With an allowance of 16 GiB, the refutation took 38 s.

**Fix.** While the free space exceeds the store's size by 512 MiB, the spaces may log another 3 GiB, and backtracking 1.5 GiB. The highest measured rate, 5 MiB a second, takes ten minutes to use 3 GiB.
A paused search checks the disk every second. SQLite now spills large transactions: deleting a log of 185 MiB raised the peak memory by 223 MiB, and now by 8 MiB.

Compression was rejected: zlib saved 21% of a row.

**Cost.** An undecided search can again take gigabytes, where they are spare, until it ends. Deleting them blocks the store's commits: 2.7 s for 185 MiB. Without spare space, a large proof is still slow.

**Test.** `tests/search/test_extra_log_allowance.py`, `tests/agent/test_spare_disk_space.py`

**Open.** One transaction deletes the whole log. Expected failure:
`tests/agent/test_log_deletion.py::test_commit_deletes_a_bounded_part_of_a_large_derivation_log`
