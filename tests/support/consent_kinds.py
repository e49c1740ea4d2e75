"""The three kinds of consent that a gives b on its cell x."""

import json

from tests.support.cooperative import create_separation

CELLS = {"x": {"channels": [1, 2], "current": 1}}
CONSENT = {
    "standing": {"cells": {"x": CELLS["x"] | {"shared_with": ["b"]}}},
    "accepted": {"cells": CELLS, "accepted": {"b/k": create_separation("x", "b/y")}},
    "mirrored": {"cells": CELLS, "constraints": {"j": create_separation("x", "b/y")}},
}
WITHDRAWALS = {
    "standing": {"cells": {"x": {"shared_with": None}}},
    "accepted": {"accepted": {"b/k": None}},
    "mirrored": {"constraints": {"j": None}},
}
DECLARATION = json.dumps({"constraints": {"k": create_separation("y", "a/x")}})


def add_neighbours(live, kind, shared_with="a"):
    b = live.add_operator("b", cells={"y": {"channels": [3], "shared_with": list(shared_with)}})
    a = live.add_operator("a")
    a.apply_document(exit_code=5 if kind == "mirrored" and not shared_with else 0, **CONSENT[kind])
    return a, b
