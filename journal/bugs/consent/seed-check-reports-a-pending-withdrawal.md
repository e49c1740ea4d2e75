# The seed check reported a withdrawal as a lost acceptance

**Found by** the simulator (seed 15111000427 with files without consent sections, at be0abd52). A model traced it. It was a false report.

**Symptom.** "V12: oph8 has lost its acceptance". The operator had withdrawn it in revision 4, and then restored a backup of revision 5. Revision 2 was in force at the loss, and revision 5 came into force later.

**Cause.** The checker expected every acceptance in force at a loss to last until a client's request after the loss. It ignored the requests between that revision and the loss.

**Fix.** An acceptance may end when a revision without it comes into force that was saved before the loss, after a request that stated the consent and followed the revision in force.

**Tests.** `test_checker_*` in `tests/simulator/test_partial_file_seeds.py`. The same history without the request is still reported, and so is a replacement that drops the acceptance.
