# A region's lanes blocked the event loop

Found by a model.

**Symptom.** With an `intermodulation` rule over 20 cells, agents stalled for 17 to 266 s, and a solvable change had no verdict.

**Cause.** The lanes priced every rule over three cells at one constant, and evaluated it for 1,024 lanes in one tick. A new member kept the lane count until the next wave.

**Fix.** Each rule states the cost of one evaluation, which for a table is its largest group of rows. The lane count follows that, at once when such a member joins. A cell that one lane cannot afford joins no region.

**Cost.** A region with such a member has only a few lanes at all its agents.

**Test.** `tests/search/test_step_bounds.py::test_tick_of_the_lanes_evaluates_an_expensive_rule_for_few_lanes`
