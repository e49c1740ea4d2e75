# `confirm` gave no warning for an earlier target that was never cleared

Found by the `radios` tester (a model).

**Symptom.** "Confirmed" without a warning, on a neighbour's channel.

**Cause.** Every claim counted as cleared, and the mode `manual` claims every target.

**Fix.** A cell's state has `cleared`: the channels of its runs, and the targets that a person was cleared for.

**Test.** `tests/clearance/test_statements.py::test_earlier_target_counts_as_cleared_only_if_the_cell_could_use_it`.
