# After both disks were lost, an older export dropped a later acceptance

**Found by** a model.

**Symptom.** An unconfirmed file with an `accepted` section unbound a neighbour's constraint without a stop.

**Cause.** `compare_declaration` stopped only a file that lacked the section or shared no cell.

**Fix.** It stops every unconfirmed replacement, once.

**Cost.** A request that was still waiting before both losses causes that stop too.

**Test.** `test_export_with_an_accepted_section_stops_after_both_disks_are_lost`.
