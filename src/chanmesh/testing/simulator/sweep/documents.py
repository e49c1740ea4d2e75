"""The documents of the sweep, and the edits that its operators make.

Each member has the shared cell `x` and the private cell `p`, which follows `x`. At first a declares a
constraint that b accepts, and c gives b standing consent. A constraint is named after its other end.
"""

from collections.abc import Mapping

from chanmesh.checkers.problem import JsonObject, merge_patch, reverse_constraint

CHANNELS = list(range(1, 10))
_FIRST_CHANNELS = {"a": 1, "b": 5, "c": 9, "d": 3}
_FIRST_DISTANCE = 3


def _create_constraint(peer: str, distance: int = _FIRST_DISTANCE) -> JsonObject:
    return {"type": "separation", "cells": ["x", f"{peer}/x"], "distance": distance}


def create_first_document(operator: str) -> JsonObject:
    cells = {
        "x": {"channels": CHANNELS, "current": _FIRST_CHANNELS[operator], "shared_with": []},
        "p": {"channels": [channel + 10 for channel in CHANNELS]},
    }
    rules = {"follow": {"type": "offset", "cells": ["x", "p"], "distance": 10}}
    document = {"operator": operator, "cells": cells, "rules": rules, "constraints": {}, "accepted": {}}
    patches: dict[str, JsonObject] = {
        "a": {"constraints": {"b": _create_constraint("b")}},
        "b": {"accepted": {"a/b": _create_constraint("a")}},
        "c": {"cells": {"x": {"shared_with": ["b"]}}},
        "d": {"constraints": {"c": _create_constraint("c")}},
    }
    first: JsonObject = merge_patch(document, patches[operator])
    return first


def edit_own_cells(document: JsonObject, action: str, channel: int) -> JsonObject:
    """`channel` is the last that the operator was told for `x`."""
    patches: dict[str, JsonObject] = {
        "move": _set_channels([each for each in CHANNELS if abs(each - channel) > 1]),
        "narrow": _set_channels([channel]),
        "free": _set_channels(CHANNELS) | {"rules": {"typo": None}},
        "lock": {"cells": {"x": {"channels": CHANNELS, "locked": channel}}},
        "typo": {"rules": {"typo": {"type": "offset", "cells": ["x", "p"], "distance": 1}}},
    }
    edited: JsonObject = merge_patch(document, patches[action])
    return edited


def _set_channels(channels: list[int]) -> JsonObject:
    return {"cells": {"x": {"channels": channels, "locked": None}}}


def edit_link(
    document: JsonObject, action: str, peer_document: JsonObject, channels: Mapping[str, int]
) -> JsonObject:
    """`channels` has the last that each operator was told for `x`."""
    operator, peer = document["operator"], peer_document["operator"]
    shared_with = [each for each in document["cells"]["x"].get("shared_with", ()) if each != peer]
    own, key = document.get("constraints", {}).get(peer), f"{peer}/{operator}"
    request = peer_document.get("constraints", {}).get(operator)
    terms = reverse_constraint(peer, request or _create_constraint(operator))
    patches: dict[str, JsonObject] = {
        "claim": _set_channels([channels.get(peer, _FIRST_CHANNELS[peer])]),
        "declare": {
            "constraints": {peer: _create_constraint(peer, 2 if operator == "a" else _FIRST_DISTANCE)}
        },
        "edit": {"constraints": {peer: _create_constraint(peer, (own["distance"] - 2) % 3 + 1)}}
        if own
        else {},
        "remove": {"constraints": {peer: None}},
        "accept": {"accepted": {key: terms}, "cells": {"x": {"shared_with": shared_with}}},
        "share": {"cells": {"x": {"shared_with": [*shared_with, peer]}}},
        "mirror": {"constraints": {peer: terms}, "accepted": {key: None}},
        "withdraw": {"accepted": {key: None}, "cells": {"x": {"shared_with": shared_with}}},
    }
    edited: JsonObject = merge_patch(document, patches[action])
    return edited
