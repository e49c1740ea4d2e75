# The saves of an outdated 0.6.0 agent are held as one

Status: no fix is possible.

Found by the `tools` and `operations` testers (models).

**Symptom.** An agent of 0.6.0 saves an unsatisfiable rule and then an unrelated cell while it waits for its upgrade. Afterwards both are held, and `revert` removes both.

**Cause.** 0.6.0 deletes each document between the one in force and the saved one as soon as no attempt uses it. Its store therefore does not say which entries one save has changed.

**Options.** Deriving the saves from the stored documents finds only the last one. Holding each entry singly could put half of an atomic patch into force, such as the removal of a constraint without its replacement, which breaks P12. One unit is what 0.6.0 itself did, and `held` lists all its entries. Correcting the rule puts the rest into force.
