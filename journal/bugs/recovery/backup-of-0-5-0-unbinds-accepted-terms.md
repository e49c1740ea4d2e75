# Restoring a backup of 0.5.0 unbound accepted terms

- **Found by:** a model.
- **Symptom:** The backup had the declarer's latest revision, but predated the neighbour's acceptance of earlier terms. After the restore, both cells could take one channel.
- **Cause:** Such a store takes its earlier terms from its links. Its state matched the registry's, so the neighbour's copy was never searched for them.
- **Fix:** If a gap leaves a link from before 0.6.0 unverified, the agent takes the earlier terms from the copy before it repairs the link.
- **Note:** The detection of old disks had already ended the reported case, in which the upgraded store had committed a new end. It missed a disk that was lost before its upgrade.
- **Test:** `tests/core/test_restored_terms.py`
