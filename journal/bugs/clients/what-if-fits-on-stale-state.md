# A what-if fitted outdated links

Found by a model.

**Symptom.** For 9 s after a silent partition, an unsatisfiable change got `fits`.

**Cause.** An open session was taken as proof that the links were current.

**Fix.** The what-if first establishes a read, as the write guards do, and is `undecided` without one.

**Test.** `tests/product/test_write_guards.py::test_silent_connection_passes_no_guard_and_no_what_if`
