# The accepted terms of an edited constraint are lost with both disks

Open, and new in 0.6.0. Found by chaos run 9500000017 (`small-operators`, 30 operators, three replicas), as a violation of P1.

**Symptom.** A declarer had edited a constraint, so its accepted terms bound. Both ends lost their disks within four seconds, and supplied their latest documents.
Nothing bound afterwards, and both cells took one channel. The declarer listed the constraint as `unbound`, as before.

**Cause.** Earlier terms bind only if the declarer lists them. No document has that list: it is on the declarer's disk, and in the neighbour's copy.

**Not fixed.** Trusting the neighbour's `accepted` after such a loss would let it bind any terms, which is
[the worse bug](accepted-terms-bind-without-consent.md). Left to try: keep the list sealed in the registry, or in the declarer's export.

**Test.** `tests/core/test_lost_earlier_terms.py::test_accepted_terms_bind_after_lost_disks[ab]` is an expected failure.
