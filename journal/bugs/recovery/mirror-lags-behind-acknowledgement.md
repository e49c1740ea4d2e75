# The mirror lacked an acknowledged revision, or the current certificate

**Found by** reading the write path, and by a rotation of the authority on real processes.

**Symptom.** A write that was interrupted after the store's commit reached the mirror only with the next refresh, up to 30 s later. Its repeat found nothing to change, and exited with 0. Likewise, a mirror that was restored within 30 s of a renewal had the certificate of the retired authority, so the operator needed a new token.

**Cause.** Only a completed write and a timer wrote the mirror.

**Fix.** Reading the document first brings the mirror up to the saved revision, and every command reads it before it reports no change. A new session refreshes the mirror, and each renewal opens one.

**Test.** `tests/product/test_mirror.py`.
