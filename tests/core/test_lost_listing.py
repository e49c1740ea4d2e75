"""The registry and a member's disk both lose the epoch that added a listing to that member's results."""

import pytest

from tests.core.test_lost_histories import find_result, mark_open_bug
from tests.core.test_silent_rollback import create_cooperative


@pytest.mark.parametrize(
    "is_registry_old", [False, pytest.param(True, marks=mark_open_bug("no disk holds the listing"))]
)
def test_listed_epoch_is_not_solved_after_a_disk_goes_back(is_registry_old):
    """As in loss seed 15111000263."""
    cooperative = create_cooperative()
    for operator in "mn":
        cooperative.stop_agent(operator)
    old_disk = dict(cooperative.agents["n"].store.rows)
    cooperative.replace_leader()
    epoch, snapshot = cooperative.read_latest("other").epoch, dict(cooperative.cluster.registry)
    cooperative.stop_agent("other")
    cooperative.start_agent("n")
    cooperative.run_for(10)
    reported = find_result(cooperative, "n", epoch)
    if reported.unverified != ("m",):
        pytest.fail(f"{reported} does not list m")
    cooperative.stop_agent("n", old_disk)
    if is_registry_old:
        cooperative.replace_registry(snapshot)
    for operator in "mn":
        cooperative.start_agent(operator)
    cooperative.run_for(10)
    assert find_result(cooperative, "n", epoch) in (reported, None)


def test_member_has_the_epochs_of_a_leader_that_it_missed_once_its_neighbours_are_back():
    cooperative = create_cooperative()
    for operator in "mn":
        cooperative.stop_agent(operator)
    cooperative.replace_leader()
    epoch = cooperative.read_latest("other").epoch
    cooperative.replace_leader()
    for operator in "mn":
        cooperative.start_agent(operator)
    cooperative.run_for(10)
    result = find_result(cooperative, "n", epoch)
    assert result and result.status == "solved"
