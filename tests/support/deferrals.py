"""A member whose revision in force defers its offline neighbours."""

from tests.support.cooperative import Cooperative, create_document, create_separation

NEEDS_HUB = {"cells": {"u": {"channels": [6]}}}


def defer_members(channels_by_member):
    """a/x = 1 differs from the offline members, and a/u = 5 from the offline h/x = 6."""
    members = [create_document(name, channels, "a") for name, channels in channels_by_member.items()]
    cooperative = Cooperative(create_document("h", [6], "a"), *members)
    cooperative.set_channels("h", [6, 7])
    for name in channels_by_member:
        cooperative.stop_agent(name)
    document = create_document("a", [1], differs_from=channels_by_member)
    document["cells"]["u"] = {"channels": [5]}
    document["constraints"]["h"] = create_separation("u", "h/x")
    cooperative.add_member(document)
    assert cooperative.wait_for_commit("a", 2)
    cooperative.stop_agent("h")
    return cooperative
