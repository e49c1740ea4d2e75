# The log's allowance stalled a refutation that 0.5.0 finished in a minute

Found by a model.

**Symptom.** A contradiction of 31 cells was `pending` after ten minutes. 0.5.0 refuted it in 36 to 63 s, with stores of up to 117 MiB.

**Cause.** The [allowance](../recovery/derivation-log-fills-disk.md) grew by 24 MiB for each doubling of the attempt's age, however much disk was free. With an allowance of 16 GiB, the refutation took 38 s.

**Fix.** While the free space exceeds the store's size by 512 MiB, the spaces may log another 3 GiB, and backtracking 1.5 GiB. The highest measured rate, 5 MiB a second, takes ten minutes to use 3 GiB.
A paused search checks the disk every second. SQLite now spills large transactions: deleting a log of 185 MiB raised the peak memory by 223 MiB, and now by 8 MiB.

Compression was rejected: zlib saved 21% of a row.

**Cost.** An undecided search can again take gigabytes, where they are spare, until it ends. Without spare space, a large proof is still slow.

**Test.** `tests/search/test_extra_log_allowance.py`, `tests/agent/test_spare_disk_space.py`

**Deletion.** One transaction deleted the whole log. A commit now deletes 1,000 rows, and a stored tombstone hides the rest. A store of 202 MiB took 100 commits of at most 0.19 s.
On real processes, 60 unrelated changes each took under 1 s while logs of 621 and 1,067 MiB were being deleted, which took over 71 s. An agent that rejoined the same attempt
deleted the rest at once, because the tombstone would have hidden its new rows. Those now get a new prefix, from a generation that is stored for 64 deleted attempts.
A store with over 128 MiB in use is no longer vacuumed. Tests: `tests/agent/test_log_deletion.py`, `tests/product/test_pending_deletion.py`.

**The bound on real processes.** The Mycielski graph of 95 cells on 6 channels stays undecided. After 720 s the stores had those sizes, and were still growing within the allowance.
With the extra allowance lowered from 3 GiB to 32 MiB, they had 76 and 81 MiB after 180 s, 85 and 91 MiB after 390 and 420 s, and 1 MiB after the `revert`.
