# After an upgrade, an intact member was told that it lost a revision

**Found** by the `core9` tester (a model), on real processes. A regression against 0.5.0, which broke P6 and P8. **Fixed if the readmitted member names its neighbour.**

**Symptom.** On 0.5.0, a member was revoked and readmitted while its neighbour was offline. After an upgrade and a lost registry, the neighbour returned with an intact store, reported a lost revision and gave no channels.

**Cause.** The revocation dropped the link, and 0.5.0 records no admission. The upgraded store dated every absent link at the upgrade, so the neighbour took the absence for a removal by a later disk of its own.

**First attempt.** The end of the last gap in the store's results stood in for the admission, towards all peers. That fixed the intact store in every case tried, but a registry recovery leaves the same gap.
A real removal then went unnoticed and the cell was shared again, which is worse (`test_removal_between_a_recovery_and_an_upgrade_reveals_an_earlier_disk`).

**Fix.** At the upgrade, the absence of a link stays undated if the state in force defers that peer, and the results have listed it as unverified since exactly the end of a gap. A readmission beside an offline neighbour leaves that.

**Cost.** A store that was lost on 0.5.0 can look alike, if its first new state names an offline peer which had removed their link. It then reveals no old disk of that peer, as on 0.5.0.

**Open.** If the readmitted member does not name the neighbour, no constraint binds between them and its results list nothing. The neighbour still reports the false loss, until its operator applies the whole document.
Bringing the neighbour online before the registry is lost avoids it.

**Test.** `tests/core/test_upgraded_absences.py`, where `readmitted_neighbour_that_shares_no_cell` is the expected failure.
`scripts/reproductions/history/intact-member-told-lost-beside-readmitted-0-5-0.py` shows it on real processes.
