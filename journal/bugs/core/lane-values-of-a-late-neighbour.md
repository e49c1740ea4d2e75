# One item of lane values can show several new channels (open)

**Found** by a review of loosened checks (a model).

**Trace.** In the test's region, 3 of 15,201 items showed two new channels, and none showed more. Each was the first item of its cell to that neighbour.

**Cause.** A cell earns its lane values by its own dead ends, one at a time. A neighbour that joins the region later receives all that the lanes hold.

**Why it stays.** They are values of a shared cell in a running search, which P5 allows. Sending them one in each tick would show the same channels a tick later, with false lane values meanwhile. That was not built.

**Test.** `tests/search/test_regions.py::test_lane_values_grow_one_channel_at_a_time`, an expected failure.
