# Two hubs deadlocked on their search engines

Found by a model.

**Symptom.** 200 trivial changes beside two neighbouring hubs all read `searching` for over 60 s.

**Cause.** Hold and wait. Each hub's 48 engines served attempts that waited for an engine of the other hub.

**Fix.** All agents order attempts by their random numbers. Free engines go to the waiting attempts in that order, at once, and an agent's first 8 get one even beyond the limit.
The lowest number therefore never waits. Preempting an idle search was rejected by reading: it would discard an unrelated hard search's nogoods.

**Cost.** An agent can exceed 48 engines. By the formula, n attempts add at most about 8 ln(n / 48) on average.

**Test.** `tests/core/test_search_pool.py`
