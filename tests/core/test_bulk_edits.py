"""The limit on a link's earlier terms drops none that the neighbour may have accepted."""

import pytest

from chanmesh.core.agent.storage import superseded_log
from tests.support.cooperative import CONTRADICTION, LEADER, Cooperative, create_document, create_separation
from tests.support.losses import commit_patch, start_agents
from tests.support.terms import CORRECTION

NAMES = [f"k{index}" for index in range(5)]
ACCEPTANCE = {"accepted": {f"a/{name}": create_separation("x", "a/x", 3) for name in NAMES}}


@pytest.fixture
def cooperative(monkeypatch):
    monkeypatch.setattr(superseded_log, "MAX_UNACCEPTED_COUNT", 2)
    return Cooperative(create_document("a", [1]) | build_edit(3), create_document("b", [5]))


def get_status(cooperative):
    return cooperative.agents["a"].agent.get_status()


def build_edit(distance):
    return {"constraints": {name: create_separation("x", "b/x", distance) for name in NAMES}}


def assert_accepted_terms_bind(cooperative):
    assert cooperative.wait_for_commit("a", 30)
    cooperative.run_for(10)
    earlier_terms = get_status(cooperative).earlier_terms
    assert {name: terms.distance for name, terms in earlier_terms.items()} == dict.fromkeys(NAMES, 3)
    cooperative.check_promises()


@pytest.mark.parametrize("distances", [[2], [2, 1, 4]])
@pytest.mark.parametrize("obstacle", ["refuted", "partition"])
def test_terms_in_force_bind_if_they_are_accepted_during_an_edit(cooperative, distances, obstacle):
    if obstacle == "refuted":
        cooperative.patch_document("a", CONTRADICTION)
    else:
        holds = [cooperative.hold_messages("a"), cooperative.hold_messages(LEADER, "a")]
    for distance in distances:
        cooperative.patch_document("a", build_edit(distance))
        cooperative.run_for(1)
    commit_patch(cooperative, "b", ACCEPTANCE)
    if obstacle == "refuted":
        cooperative.patch_document("a", CORRECTION)
    else:
        for hold in holds:
            hold.release()
    assert_accepted_terms_bind(cooperative)


def test_previous_terms_bind_if_an_offline_neighbour_has_accepted_them(cooperative):
    commit_patch(cooperative, "a", build_edit(2))
    commit_patch(cooperative, "a", {"constraints": {"k0": None}})
    commit_patch(cooperative, "b", ACCEPTANCE)
    assert set(get_status(cooperative).earlier_terms) == set(NAMES[1:])


@pytest.mark.parametrize("has_key", [False, True])
def test_edit_on_a_lost_link_keeps_the_accepted_terms(cooperative, has_key):
    commit_patch(cooperative, "b", ACCEPTANCE)
    for distance in (2, 1):
        commit_patch(cooperative, "a", build_edit(distance))
    cooperative.add_member(create_document("c", [9], "a"))
    commit_patch(cooperative, "a", {"constraints": {"c": create_separation("x", "c/x")}})
    cooperative.stop_agent("c")
    cooperative.documents["a"]["constraints"]["c"]["distance"] = 2  # It waits for c.
    cooperative.lose_disk("a", has_key)
    start_agents(cooperative, "a")
    for distance in (4, 2):
        cooperative.patch_document("a", build_edit(distance))
        cooperative.run_for(10)
    cooperative.start_agent("c")
    assert_accepted_terms_bind(cooperative)


def test_earlier_terms_stay_bounded(cooperative):
    for distance in range(4, 24):
        commit_patch(cooperative, "a", build_edit(distance))
    assert len(cooperative.agents["a"].agent.links["b"].own.declaration.superseded) <= 2 * len(NAMES)
