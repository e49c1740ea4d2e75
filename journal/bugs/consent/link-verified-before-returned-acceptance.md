# A link was verified before its returned acceptance was in force

**Found by** a model that reviewed the checkers, in the simulator. It broke P12.

**Symptom.** An acceptor lost its disk, and the registry was lost. While the declarer had not reported, a file without `accepted` committed, and moved the constrained cell.
The declarer then returned the acceptance, which the acceptor's agent saved as a further revision. That revision was refuted in seed 696, and undecided for one epoch in seed 375.
Meanwhile the acceptor's result no longer named the declarer, although the channels could violate the constraint.

**Cause.** The repair verified the link under the revision in force, which lacked the acceptance.

**Fix.** [Both ends list the link](../recovery/link-verified-before-replacement.md) until that revision or a later one is in force.
72f2bf0 had let the check accept an entry in a refuted revision, and was reverted: V12 holds there, but P12 does not.

**Test.** `tests/core/test_outdated_ends.py::test_link_stays_listed_while_its_returned_acceptance_is_refuted`, and both seeds in
`tests/simulator/test_partial_file_seeds.py::test_returned_acceptance_binds_or_the_acceptor_lists_its_declarer`.
