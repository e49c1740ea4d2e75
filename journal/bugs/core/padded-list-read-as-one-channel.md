# A zero-padded list was read as one channel

Found by a model.

**Symptom.** `101 087 093` was saved, and `solved`, as channel 101087093.

**Cause.** A leading zero in a group was taken to prove thousands separators.

**Fix.** Without a unit, groups of three digits each have two readings, and are refused, unless one is `000`.

**Test.** `tests/model/test_titles_and_notes.py::test_padded_list_is_not_read_as_one_channel`
