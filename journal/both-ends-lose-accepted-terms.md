# Accepted terms stop binding when both ends lose their state (open)

**Found by** the simulator: loss seed 9120000958 and fault seed 9220000677 at 8f42f34 (P11, "forgets the terms"). Chaos run 9500000017 showed it on real processes, as a violation of P1. It is new in 0.6.0.

**Symptom.** A declarer edits an accepted constraint, and the neighbour has not accepted the new terms. The declarer loses its disk while the neighbour's
state is lost too. The accepted terms then bind no longer, and both cells can take one channel.

**Cause.** Earlier terms bind only if the declarer's store lists them, and a replacement regains that list from the neighbour's copy. In both seeds the
copy is empty. In 9220000677 both disks were erased. In 9120000958 the neighbour had restored an older backup, and `on_report_answered` discards the peer ends of a lost state.

**Not fixed, and no fix was attempted.** Trusting the neighbour's `accepted` entry would let it bind terms that the declarer never declared.
The end in an older backup could be returned, but may hold terms that the declarer has removed since. Left to try: keep the list sealed in the registry, or in the export.

**Test.** `tests/core/test_repeated_disk_losses.py::test_accepted_terms_bind_after_the_declarer_loses_its_disk`. It passes with an intact neighbour.
