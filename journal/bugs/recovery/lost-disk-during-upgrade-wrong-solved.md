# Only one end held a link, and both were `solved`

**Found** by a model. b lost its disk during the upgrade from 0.3.0, and was then `solved` on a's channel for good.

**Cause.** A registry of 0.3.0 has no neighbours' names, and recovery took that for no neighbours. Nothing ever compared two verified ends.

**Fix.**

- Every member in force whose neighbours are unknown is a possible neighbour of such a lost state, until its own summary rules that out.
- Members report their links' digests in each new session and nightly run (`core/leader/link_comparison.py`). A difference makes the link unverified at both
  ends. So does, at its receiver, an update for a link that it lacks.
- A member lists a neighbour whose revision in force defers it, if it shares a cell with that neighbour. The leader derives that from its records, so it covers
  the links that 0.5.0 left deferred.

Comparing only the registry's names was rejected on reading: one end may name the other alone, and names show no outdated channel.
The first version took a removed member's old report for a difference, in 5 of 351 seeds.

**Cost.** The lost member waits until every member in force has upgraded or is revoked. With 20,000 members, 150,000 links and a hub of over 3,000, the reports
of one run or failover are 9.7 MB, of which the largest is 140 kB. They took 0.7 to 0.8 s of the leader's CPU time and 20 MiB, in one synthetic run that found all of 100 missing ends.
The coordinator sees whether a link has returned to an earlier state. A link is compared only once both ends and the leader are upgraded.

**Test.** `tests/core/test_link_comparison.py`.

**With shared records.** The first rule was lost in the redesign. The lost member's record became uncertain, but nothing named its offline neighbour, so a confirmed file without `accepted` moved onto that neighbour's channel.
The rule is back, and such a file now waits for the answers: `tests/recovery/test_conversion.py::test_lost_member_protects_an_offline_neighbour_that_the_registry_cannot_name`.
