# A restored member that the band plan refutes blocks its neighbours

- **Found** in the project's own journal ([checker-review.md](../../reviews/checker-review.md)).
- **Symptom:** The backup has the revision in force, but the member stays without channels, and a neighbour's change that needs it to move stays `blocked`.
- **Causes:** The agent had saved its document again to leave the withdrawn channel, and the backup lacked that revision. A lost state could also keep no withdrawn channel, so the revision in force was refuted.
- **Fix:** Such a revision's identifier is derived from its predecessor's, so an old store recognises it. A lost state keeps the withdrawn channels that are certain: a cell's only channel, and those that the fingerprint confirms. A repair that was refuted before that confirmation is retried.
- **Open:** A private cell lists 2 and 4, and is on 2 in the backup. It stays there in one execution, and moves to 4 in another. The plan then withdraws both. No remaining disk differs, and either choice can move the cell onto a withdrawn channel (P12). The same holds for any cell if the registry was recovered since, or if the fingerprint cannot be confirmed. A revision that 0.5.0 saved again still needs the document to be replaced.
- **Rejected:** A keyed digest of the private channels in the registry would confirm an unchanged backup. It would send something derived from private cells (B4), only to end a wait.
- **Checkers:** The simulator's oracle excuses a withdrawn channel only if it is unknown in those ways. The history checker is unchanged.
- **Test:** `tests/core/test_restored_rules.py`. Its case `private_list` is an expected failure.
