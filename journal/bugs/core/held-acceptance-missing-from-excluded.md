# For one epoch, `excluded` lacked a held acceptance

Found by earlier testers (models); it was a known issue of 0.7.0.

**Symptom.** The acceptance was refuted before the two operators had a link.

**Cause.** Only the link showed the declarer's terms.

**Fix.** The result also uses the ends that the refuted attempts have shown, each until an epoch writes its link. The first version kept them for as long as the proof, and listed a constraint that its declarer had removed (seed 91000094, with faults and held saves).

**Test.** `test_acceptor_lists_the_held_acceptance_before_its_link_to_the_declarer_commits` in `tests/core/test_held_saves.py`.
