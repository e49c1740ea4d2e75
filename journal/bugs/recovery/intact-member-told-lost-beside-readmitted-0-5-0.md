# After an upgrade, an intact member was told that it lost a revision

**Found** by a model, on real processes. A regression against 0.5.0, which broke P6 and P8. **Open.**

**Symptom.** On 0.5.0, a member was revoked and readmitted while its neighbour was offline. After an upgrade and a lost registry, the neighbour returned with an intact store, reported a lost revision and gave no channels.

**Cause.** The revocation dropped the link, and 0.5.0 records no admission. The upgraded store dated every absent link at the upgrade, so the neighbour took the absence for a removal by a later disk of its own.

**First attempt.** The end of the last gap in the store's results stood in for the admission, towards all peers. That fixed the intact store in every case tried, but a registry recovery leaves the same gap.
A real removal then went unnoticed and the cell was shared again, which is worse (`test_removal_between_a_recovery_and_an_upgrade_reveals_an_earlier_disk`).

**Second attempt** (67338e5d). At the upgrade, the absence of a link stayed undated if the state in force defers that peer, and the results have listed it as unverified since exactly the end of a gap. A readmission beside an offline neighbour leaves that.

A store that was lost on 0.5.0 looks alike. A model showed that a neighbour's old disk then went unnoticed: it was `solved`, and withdrawn consent bound again
(`old-disk-reshares-beside-recovered-0-5-0.py`). That is worse than a false report, so the attempt was undone.

**Workaround.** The neighbour's operator applies the whole document. Bringing the neighbour online before the registry is lost avoids it.

**Test.** `tests/core/test_upgraded_absences.py`, where `beside_a_readmitted` selects the expected failures.
`scripts/reproductions/history/intact-member-told-lost-beside-readmitted-0-5-0.py` shows it on real processes.
