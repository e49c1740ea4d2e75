# The upgrade from 0.6.0 retuned the neighbour of a refuted member

Found by the `tools` tester (a model).

**Symptom.** A first revision had been refuted whole on 0.6.0. After the upgrade, and without any save, all but its contradictory rule came into force, and moved a neighbour's cell.

**Cause.** A first revision's entries and acceptances are held singly, and that also applied to a revision that its operator knew to be without effect.

**Fix.** The conversion marks the refuted revision, which stays one unit until the next save.

**Test.** `test_refuted_first_revision_stays_out_of_force_until_the_next_save`.
