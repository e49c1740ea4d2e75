# A restored store could not derive a variant that had inherited marks

Found by the `moves` tester (a model), in the first fix of held cells' marks.

**Symptom.** A backup with the latest revision gave no channels.

**Cause.** Any mark made the variant's checksum unmatchable.

**Fix.** The checksum has the marks, and the search for it adds those of the source variant.

**Test.** `tests/core/test_held_observation.py::test_restored_store_derives_a_variant_that_has_inherited_marks`.
