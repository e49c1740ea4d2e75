"""An older revision or a what-if respects the withdrawals and locks of later saves."""

import pytest

from chanmesh.core.agent.attempt import search_pool
from chanmesh.model.parsing import parse_document
from chanmesh.wire.peer import Frame
from tests.support.cooperative import (
    LEADER,
    Cooperative,
    SlowSearch,
    create_document,
    create_pair,
    create_separation,
)


def test_what_if_ends_when_a_save_withdraws_its_consent():
    document = create_document("a", [1], "b") | {"constraints": {"c": create_separation("y", "c/x")}}
    document["cells"]["y"] = {"channels": [4]}
    cooperative = Cooperative(
        document, create_document("b", [2], differs_from="a"), create_document("c", [5], "a")
    )
    cooperative.hold_messages("c", "a")
    agent = cooperative.agents["a"].agent
    cells = document["cells"] | {"y": {"channels": [5]}}
    what_if = agent.start_what_if(agent.preview_save(parse_document(document | {"cells": cells})))
    cooperative.clients.read_latest("a", lambda _: None)
    cooperative.run_for(0.3)
    assert agent.is_in_attempt
    frames = cooperative.hold_messages("a", "b", Frame)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}})
    assert cooperative.wait_for_commit("a", 1)
    cooperative.run_for(1)
    assert not frames.deliveries
    assert what_if.result.status == "undecided"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_share_does_not_commit_after_its_withdrawal(monkeypatch, is_restarted):
    monkeypatch.setattr(search_pool, "SearchEngine", SlowSearch)
    cooperative = create_pair()
    messages = cooperative.hold_messages("a", LEADER)
    cooperative.patch_document("a", {"cells": {"secret": {"channels": [7], "shared_with": ["b"]}}})
    cooperative.run_for(1)
    cooperative.patch_document("a", {"cells": {"secret": {"shared_with": []}, "hard": {"channels": [1_000]}}})
    cooperative.run_for(1)
    if is_restarted:
        cooperative.stop_agent("a")
        cooperative.start_agent("a")
    agent = cooperative.agents["a"].agent
    messages.discard()
    cooperative.run_for(20)
    assert cooperative.agents["b"].agent.links["a"].peer.declaration.cells == ("x",)
    assert not agent.list_voted_documents()


def test_attempts_commit_while_saves_keep_replacing_a_cell_with_its_constraint():
    """Each attempt needs the vote of b, and the next save removes its cell before that arrives."""
    cooperative = Cooperative(create_document("a", [1], "b"), create_document("b", [5, 6], "a"))
    cooperative.network.delays_s = dict.fromkeys(("a", "b", LEADER), 0.1)
    agent = cooperative.agents["a"].agent
    for index in range(40):
        name, previous = f"n{index}", {f"n{index - 1}": None} if index else {}
        cells = {name: {"channels": [agent.links["b"].peer.values[0]]}}
        constraints = {name: create_separation(name, "b/x")}
        cooperative.patch_document("a", {"cells": cells | previous, "constraints": constraints | previous})
        cooperative.run_for(0.05)
    assert agent.in_force.revision > 20
    assert cooperative.wait_for_commit("a", 5)
    cooperative.check_promises()


@pytest.mark.parametrize("is_offline", [False, True])
def test_removal_of_a_cell_ends_the_attempt_that_would_show_it_only_to_an_offline_peer(is_offline):
    cooperative = create_pair()
    if is_offline:
        cooperative.stop_agent("b")
        cooperative.run_for(1)
    cooperative.hold_messages("a", LEADER)
    constraints = {"k": create_separation("secret", "b/x")}
    cooperative.patch_document("a", {"cells": {"secret": {"channels": [70]}}, "constraints": constraints})
    cooperative.run_for(0.1)
    attempts = cooperative.agents["a"].agent.attempts
    (number,) = attempts.open
    cooperative.patch_document("a", {"cells": {"secret": None}, "constraints": {"k": None}})
    cooperative.run_for(0.1)
    assert attempts.has_left(number) == is_offline
