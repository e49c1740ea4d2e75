# An acknowledged table of microphones blocked the agent until it aborted

Found by a model.

**Symptom.** 16 cells of 961 channels under `intermodulation` stopped the API and ended in `std::bad_alloc`. A restart blocked again.

**Cause.** The solver encoded every rule in one step: see [solver-encoding-hang](../search/solver-encoding-hang.md).

**Fix.** The lazy solver. With 32 such cells and no verdict, the agent had 159 MiB after 90 s, and its longest step took 1.7 s.

**Test.** `tests/agent/test_limits.py::test_undecidable_revision_can_be_reverted_after_a_restart[intermodulation]`
