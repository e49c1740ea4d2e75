# A what-if fitted a lost state

Found by a model.

**Symptom.** After an old backup, previews retuned nothing. The patch was then refused, and the replacement moved a cell.

**Cause.** A lost state was taken for a first document, and a doubt applied only to a document with neighbours.

**Fix.** A patch's what-if gets the 409 of its save. Any doubt makes a satisfiable document `undecided`, so no what-if fits without a coordinator.

**Test.** `tests/product/test_previews.py::test_what_if_after_lost_revisions_is_refused_or_undecided`
