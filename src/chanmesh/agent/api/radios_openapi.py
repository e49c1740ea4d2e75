"""The summaries, bodies and replies of the routes in `radios`, for the OpenAPI description."""

from typing import NamedTuple

from chanmesh.model.instructions import (
    Confirmation,
    ForcedClearance,
    InstructionRequest,
    Instructions,
    ModeChange,
    RadioStatus,
    WatcherRelease,
)
from chanmesh.model.observation import ConflictList


class Operation(NamedTuple):
    method: str
    identifier: str
    summary: str
    body: type | None
    reply: type
    errors: tuple[int, ...]
    timeout_description: str = ""
    """Describes the query parameter `timeout`, if the operation has one."""


_BODY_ERRORS = (400, 408, 409, 413)

OPERATIONS = {
    "cells": Operation("get", "getCells", "Read each cell's target and state", None, RadioStatus, (400,)),
    "conflicts": Operation(
        "get", "getConflicts", "List what the observed channels violate", None, ConflictList, (400,)
    ),
    "instructions": Operation(
        "post",
        "requestInstructions",
        "Clear the cells that can be retuned now",
        InstructionRequest,
        Instructions,
        _BODY_ERRORS,
        "Seconds to wait; default 30 with a watcher, otherwise 2.",
    ),
    "confirm": Operation(
        "post", "confirmRadios", "State what is on the air", Confirmation, RadioStatus, (404, *_BODY_ERRORS)
    ),
    "clear": Operation(
        "post", "forceClearance", "Clear a waiting cell by force", ForcedClearance, RadioStatus, _BODY_ERRORS
    ),
    "mode": Operation("put", "setMode", "Return to the manual mode", ModeChange, RadioStatus, _BODY_ERRORS),
    "release": Operation(
        "post", "releaseWatcher", "End a watcher's lease", WatcherRelease, WatcherRelease, _BODY_ERRORS
    ),
}
"""By resource."""

STRUCTS = tuple(
    dict.fromkeys(struct for each in OPERATIONS.values() for struct in (each.body, each.reply) if struct)
)
