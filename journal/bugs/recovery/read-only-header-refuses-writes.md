# One flipped bit in a header made a store or a mirror read-only for good

Found by a sweep of bit flips over both files, by the developer (a model).

**Symptom.** Every save was refused, although the other disk was intact.

**Cause.** SQLite only reads a file whose byte 18 is above 2, and its integrity check passes.

**Fix.** That counts as damage, in the mirror at each refresh and in the store at a start.

**Test.** `tests/product/test_disk_damage.py::test_database_that_a_flipped_bit_makes_read_only_is_replaced`.
