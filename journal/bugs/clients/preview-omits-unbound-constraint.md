# A preview beside an unverified link omitted the constraints that it left out

Found by a model.

**Symptom.** `--dry-run` printed "Fits" for a constraint without consent, and not that it was left out (A16).

**Cause.** The local answer has no `unbound` while a link is in doubt, and the searched answer copied that.

**Fix.** Only an answer that stays undecided for that doubt omits the list.

**Test.** `tests/product/test_previews.py::test_searched_answer_beside_an_unverified_link_names_the_unbound_constraint`
