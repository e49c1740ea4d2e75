# A preview ignored a deferred constraint that its save released

Found by a model.

**Symptom.** It said that no cell would move, and one moved an epoch after the save (A16).

**Cause.** The leader keeps no proof that the owner's saved revision does not contain, so the agent had none to compare.

**Fix.** A preview that relaxes any entry in force names each unverified neighbour with an excluded constraint.

**Test.** `tests/product/test_previews.py::test_preview_names_the_neighbour_whose_deferred_constraint_it_releases`
