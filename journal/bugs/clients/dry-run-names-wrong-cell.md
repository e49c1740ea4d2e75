# The save retuned another cell than its preview

Found by a model.

**Symptom.** The dry run moved q, and the save p.

**Cause.** The local answer and the search use different solvers, and only an answer that asked the neighbours seeded the save.

**Fix.** The last 16 answers that fit seed the save of their document, while the links and the own channels are unchanged. An answer with `declarers` does not, because they move first. Left open: a restart forgets them, so the save may choose other channels.

**Test.** `tests/product/test_previews.py::test_save_takes_the_channels_of_its_preview_after_another_preview`
