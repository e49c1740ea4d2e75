"""Two own cells, of which one has a constraint with a neighbour."""

from tests.support.cooperative import Cooperative, create_document, create_separation

MOVE_BESIDE_X = {"cells": {"w": {"channels": [1, 7], "current": 1}}}


def create_cooperative(rules, is_neighbour_offline):
    """a/x is on channel 1, a/w on channel 8, and b/x on channel 2."""
    document = create_document("a", [1], differs_from="b")
    document["cells"]["w"] = {"channels": [8]}
    document["rules"] = rules
    cooperative = Cooperative(document, create_document("b", [2, 3], "a"))
    if is_neighbour_offline:
        cooperative.stop_agent("b")
    return cooperative


def create_blocked_patch(rules):
    """The new cell `s` needs b to leave channel 2."""
    return {
        "cells": {"s": {"channels": [2]}},
        "constraints": {"s": create_separation("s", "b/x")},
        "rules": rules,
    }
