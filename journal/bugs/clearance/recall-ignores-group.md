# An instruction stood although a cell that it needed had to stay

Found by the `radios` tester (a model).

**Symptom.** `get instructions` sent a cell onto the channel of an own cell whose window had closed.

**Cause.** A recall looked only at the cell itself, and only after a delivery to a person.

**Fix.** Any unconfirmed instruction stands only while its whole group is told its targets and is not delayed.

**Test.** `tests/clearance/test_cell_state.py::test_instruction_is_recalled_with_that_of_a_cell_that_it_needs`.
