# One item of lane values could show several new channels

**Found** by a review of loosened checks (a model).

**Trace.** In the test's region, 3 of 15,201 items showed two new channels, and none showed more. Each was the first item of its cell to that neighbour.

**Cause.** A cell earns its lane values by its own dead ends, one at a time. A neighbour that joined the region later received all that the lanes held.

**Fix.** A cell records the codes that each neighbour has been sent, and adds one in each item. A lane with another channel is sent as withheld, and counts as unsolved meanwhile.

**Test.** `tests/search/test_regions.py::test_lane_values_grow_one_channel_at_a_time`
