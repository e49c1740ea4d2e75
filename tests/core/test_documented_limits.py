"""What the product does at the limits that the docs state."""

import pytest

from chanmesh.wire.control import Vote
from chanmesh.wire.peer import Frame
from tests.support.cooperative import Cooperative, create_document, create_separation
from tests.support.losses import commit_patch, create_neighbours, start_agents


@pytest.mark.parametrize("is_neighbour_old", [False, True])
def test_silent_rollback_with_the_registry_is_noticed_only_if_a_neighbour_has_the_later_end(is_neighbour_old):
    """m was told to use channel 3. With an old neighbour too, no disk has that channel (exclusion E2)."""
    cooperative = create_neighbours()
    cooperative.read_statuses()
    registry, disks = (
        cooperative.take_registry_backup(),
        {name: cooperative.take_backup(name) for name in "mn"},
    )
    commit_patch(cooperative, "m", {"cells": {"x": {"channels": [3]}}})
    cooperative.stop_agent("n")
    for name in "mn" if is_neighbour_old else "m":
        cooperative.roll_back_store(name, disks[name])
    cooperative.roll_back_registry(registry)
    start_agents(cooperative, "mn")
    assert cooperative.is_frozen("m") != is_neighbour_old
    assert getattr(cooperative.read_latest("m"), "assignment", None) == (
        {"x": 1} if is_neighbour_old else None
    )


@pytest.mark.parametrize("has_crash", [False, True])
def test_disclosure_counts_the_latest_value_of_an_attempt(has_crash):
    document = create_document("b", [2, 3], "a")
    document["cells"]["x"]["current"] = 2
    cooperative = Cooperative(create_document("a", [1], differs_from="b"), document)
    cooperative.hold_messages("a", message_type=Vote)
    cooperative.set_channels("a", [2])
    if not cooperative.run_until(
        lambda: {"x": 3} in [each.values for each in cooperative.list_messages(Frame)], 1
    ):
        pytest.fail("b has not sent channel 3")
    if has_crash:
        for name in "ba":
            cooperative.stop_agent(name)
        cooperative.start_agent("b")
        cooperative.run_for(60)
    assert cooperative.agents["b"].agent.get_disclosure() == {"x": {"a": 2}}


@pytest.mark.parametrize("keeps_acceptance", [False, True])
def test_end_of_standing_consent_beside_an_acceptance_waits_for_an_unverified_link(keeps_acceptance):
    """The accepted terms would bind in place of the declared ones, on channels that a does not know."""
    document = create_document("a", [1], "b") | {"accepted": {"b/a": create_separation("x", "b/x")}}
    cooperative = Cooperative(document, create_document("b", [2], differs_from="a"))
    cooperative.stop_agent("b")
    cooperative.restore_registry(cooperative.take_registry_backup())
    cooperative.run_for(10)
    accepted = {} if keeps_acceptance else {"b/a": None}
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}, "accepted": accepted})
    assert cooperative.wait_for_commit("a", 60) != keeps_acceptance
    cooperative.start_agent("b")
    assert cooperative.wait_for_commit("a", 10)
    cooperative.check_promises()
