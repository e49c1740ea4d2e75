# A returning agent saved its outdated document over its successor's

**Found by** a model. A paused agent resumed after its backup had been restored and edited elsewhere. It saved its own document as a later revision, which committed.

**Cause.** A flag in memory marked every replacement as newer than any revision that the registry names, for as long as the process ran.

**Fix.** Only the stored flag counts, which ends once the registry has named the replacement. The agent then reports the lost revision. Its other saves, for a band plan,
a lost state and returned consent, already stop at a lost revision.

A whole document that an agent acknowledges before its first session still wins over another disk's revision. Without a common clock, the two orders of those writes
look the same. Unless it was forced, it waits if it [removes a shared cell](../recovery/replacement-before-session-skips-guard.md).

**Test.** `tests/core/test_lost_entries.py::test_paused_agent_does_not_replace_the_revision_of_its_successor`.
