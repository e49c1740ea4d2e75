# Withdrawn consent returned after a lost disk and registry

**Found by** a review of the checkers (a model). An operator withdrew its only acceptance while the declarer was offline, and applied its latest export after both losses. The declarer returned the acceptance.

**Cause.** The export omitted the empty section, and `apply` took an empty one for none.

**Fix.** After a withdrawal, `get document` prints `"accepted": {}`, and [`apply` obeys it](../consent/empty-accepted-keeps-consent.md). Other exports still omit it, so that they stay safe to apply after an `accept`.

**Open.** With a file that has no such section, compare two executions: the operator withdrew while the declarer was offline, or it did not. After both losses all disks and
the file are equal. The acceptance must return in the second, so it returns in the first too. `tests/core/test_lost_entries.py::test_file_without_the_section_regains_no_consent_that_a_lost_epoch_withdrew` shows it.

**Test.** `tests/product/test_restored_consent.py::test_export_after_a_withdrawal_takes_no_consent_from_an_outdated_neighbour`.

**Open, in the other direction.** An acceptance comes into force while the declarer is offline, and then the acceptor's disk and the registry are lost. No disk has it, so a file without the section drops it,
and the declarer lists its constraint as unbound. The disks and the file are the same as if the lost revision had made another edit. A model traced seed 15111000697 with such files to this.
`test_file_without_the_section_drops_no_acceptance_of_a_lost_epoch` in `tests/core/test_snapshot_acceptances.py` shows it.
