# A healthy search was marked as stalled

Found by the analysis of a port's first night (a model).

**Symptom.** A crowded first night showed "32 to 40 conflicts; stalled" for minutes, until the wave that solved it. The metric `stalled_attempts` counted it, and the runbook suggested cancelling it.

**Cause.** The trend counts the members whose candidate has a conflict. The candidate rests while a region runs, so that count cannot fall before the region ends.

**Fix.** Each progress report says whether a region runs at its sender. Such a search is marked only after 600 s without fewer conflicts, which is the time within which a night should have its verdict. The lanes' best cost was no alternative: it rises in satisfiable towns too, and does not predict the solution.

**Test.** `tests/coordinator/test_region_trends.py`.
