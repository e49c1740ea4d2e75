"""A declarer and an acceptor, either of which can move for their constraint."""

from tests.support.cooperative import create_separation


def create_network(declarer, acceptor, channels, retune_cost, hub):
    """Both have x on channel 1. `hub` shares x with enough absent operators to have the higher priority."""
    documents = {
        name: {"operator": name, "cells": {"x": {"channels": listed, "current": 1}}}
        for name, listed in ((declarer, channels), (acceptor, [1, 5]))
    }
    documents[declarer]["cells"]["x"]["retune_cost"] = retune_cost
    documents[declarer]["constraints"] = {"k": create_separation("x", f"{acceptor}/x")}
    if hub:
        documents[hub]["cells"]["x"]["shared_with"] = [f"absent{index}" for index in range(300)]
    return documents


def give_consent(cooperative, declarer, acceptor, kind):
    accepted = {"accepted": {f"{declarer}/k": create_separation("x", f"{declarer}/x")}}
    shared_with = [*cooperative.documents[acceptor]["cells"]["x"].get("shared_with", ()), declarer]
    standing = {"cells": {"x": {"shared_with": shared_with}}}
    cooperative.patch_document(acceptor, accepted if kind == "accept" else standing)
    assert cooperative.wait_for_commit(acceptor, 30)
    cooperative.check_promises()
    return [cooperative.agents[name].agent.in_force.assignment for name in (declarer, acceptor)]
