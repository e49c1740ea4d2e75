# The listing omitted the terms that bind

**Found by** a model. An operator accepted an edit behind a refuted revision. Its listing showed the new terms as bound, while the
earlier ones retuned its cell.

**Cause.** `bound` came from the saved document. The history checker expected the same, so it could not notice. The declarer had no listing of earlier terms at all.

**Fix.** `bound` comes from the link in force, and the command says when consent is saved but not in force. The declarer's status has `earlier_terms`.
The checker now compares the listing with the documents in force.

**Cost.** `bound` is null between an acceptance and its epoch.

**Test.** `tests/product/test_binding_listings.py`.
