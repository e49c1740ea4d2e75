"""No band plan ends the exclusions of a refuted revision while its owner is offline."""

import pytest

from tests.support.band_plans import publish_band_plan
from tests.support.cooperative import Cooperative, create_document, create_separation


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize(
    ("last_channel", "expected"), [(2, "unsatisfiable"), (4, "unsatisfiable"), (10, "solved")]
)
def test_neighbour_stays_incomplete_until_the_owner_returns(has_failover, last_channel, expected):
    cooperative = Cooperative(create_document("a", [1]), create_document("b", [1], "a"))
    cooperative.set_channels("a", [1, 10])
    publish_band_plan(cooperative, 3)
    cooperative.patch_document("a", {"constraints": {"k": create_separation("x", "b/x")}})
    cooperative.run_for(5)
    cooperative.stop_agent("a")
    publish_band_plan(cooperative, last_channel)
    if has_failover:
        cooperative.replace_leader()
        cooperative.run_for(10)
    assert cooperative.read_latest("b").excluded == ("a/k",)
    cooperative.start_agent("a")
    cooperative.run_for(10)
    assert cooperative.read_latest("a").status == expected
    cooperative.check_promises()
