"""Converts the state files that `chanmesh watch` wrote up to 0.7.0."""

import msgspec
from msgspec import Struct

from chanmesh.model.result import Result

_REPLAY_FIELDS = ("is_replay", "band_plan", "is_plan_unknown")
"""The obsolete fields with which `watch --exec` replayed missed changes, up to 0.6.0."""


class _RadioModel(Struct):
    """The fields with which `watch --exec` computed instructions of its own."""

    assignment: dict[str, int]
    undelivered: Result | None = None
    attempted: dict[str, int] = {}
    undelivered_removal: str | None = None
    stopped_cells: tuple[str, ...] = ()
    lagging: tuple[str, ...] = ()


def convert_watch_state(data: object) -> object:
    """Keep the cells of a failed delivery, because it may have started or stopped their radios."""
    if not isinstance(data, dict):
        return data
    old = msgspec.convert(data, _RadioModel)
    obsolete = (*_REPLAY_FIELDS, *old.__struct_fields__)
    converted = {name: value for name, value in data.items() if name not in obsolete}
    attempted = (old.undelivered and old.undelivered.channels) or old.attempted
    converted["assignment"] = {**attempted, **old.assignment}
    if attempted:
        converted["is_latest"] = False
    if "sequence" not in data:
        converted["is_unreported"] = True
    if old.stopped_cells or old.undelivered_removal is not None:
        unfinished = () if old.undelivered_removal is None else converted["assignment"]
        converted["unstored_stops"] = dict.fromkeys(old.stopped_cells, True) | dict.fromkeys(
            unfinished, False
        )
    return converted
