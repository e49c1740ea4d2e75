"""Converts the state files that `chanmesh watch` wrote up to 0.6.0."""

import msgspec

from chanmesh.model.result import Result

_REPLAY_FIELDS = ("undelivered", "is_replay", "band_plan", "is_plan_unknown")
"""The obsolete fields with which `watch --exec` replayed missed changes."""


def convert_watch_state(data: object) -> object:
    """Keep the channels of a failed run, because it may have retuned the radios."""
    if not isinstance(data, dict):
        return data
    converted = {name: value for name, value in data.items() if name not in _REPLAY_FIELDS}
    if "sequence" not in data:
        converted["is_unreported"] = True
    if data.get("undelivered") is not None:
        converted["attempted"] = msgspec.convert(data["undelivered"], Result).channels or {}
    return converted
