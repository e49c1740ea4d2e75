# A region's lanes blocked the event loop

Found by a model.

**Symptom.** With an `intermodulation` rule over 20 cells, agents stalled for 17 to 266 s, and a solvable change had no verdict.

**Cause.** The lanes priced every rule over three cells at one constant, and evaluated it for 1,024 lanes in one tick. A new member kept the lane count until the next wave.

**Fix.** Each rule states the cost of one evaluation, which for a table is its largest group of rows. The lane count follows that, at once when such a member joins. A cell that one lane cannot afford joins no region.

**Cost.** A region with such a member has only a few lanes at all its agents.

**Test.** `tests/search/test_step_bounds.py::test_tick_of_the_lanes_evaluates_an_expensive_rule_for_few_lanes`

**It returned.** With three such agents on one core, 9 of 9 saves were pending after 60 s, with stalls of 3 to 9 CPU seconds. The lanes still made one Python call for each
lane, and the bound applied to each region, although one step ran all regions. Now `penalties.py` evaluates the rule as arrays, and the ticks beyond one step's work wait.
Three of three saves were then solved in 16 to 23 s, with stalls of at most 0.4 s. The second test is `test_regions_of_one_agent_take_turns_once_their_ticks_exceed_the_work_of_a_step`.
