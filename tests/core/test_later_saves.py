"""An open attempt uses no consent that a later save has withdrawn."""

from chanmesh.model.parsing import parse_document
from chanmesh.wire.peer import Frame
from tests.core.cooperative import Cooperative, create_document, create_separation


def test_what_if_ends_when_a_save_withdraws_its_consent():
    document = create_document("a", [1], "b") | {"constraints": {"c": create_separation("y", "c/x")}}
    document["cells"]["y"] = {"channels": [4]}
    cooperative = Cooperative(
        document, create_document("b", [2], differs_from="a"), create_document("c", [5], "a")
    )
    cooperative.hold_messages("c", "a")
    agent = cooperative.agents["a"].agent
    cells = document["cells"] | {"y": {"channels": [5]}}
    what_if = agent.start_what_if(parse_document(document | {"cells": cells}))
    cooperative.clients.read_latest("a", lambda _: None)
    cooperative.run_for(0.3)
    assert agent.is_in_attempt
    frames = cooperative.hold_messages("a", "b", Frame)
    cooperative.patch_document("a", {"cells": {"x": {"shared_with": []}}})
    assert cooperative.wait_for_commit("a", 1)
    cooperative.run_for(1)
    assert not frames.deliveries
    assert what_if.result.status == "undecided"
