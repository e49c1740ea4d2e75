#!/usr/bin/env python3
"""A command for `chanmesh watch --exec --confirm`. Replace `set_radio` with the call to your equipment."""

import json
import sys
from pathlib import Path


def set_radio(cell: str, channel: int | None) -> None:
    """Return only once the radio is on `channel`, or off for None. Raise if it is not."""
    with Path("radios.log").open("a") as log:
        print(cell, "off" if channel is None else channel, file=log)


def apply_changes(changes: dict[str, list[int | None]], unchanged: list[str]) -> None:
    """Switch the changing cells off first, because one may take the old channel of another."""
    for cell, (old_channel, channel) in changes.items():
        if cell not in unchanged and (old_channel is not None or channel is None):
            set_radio(cell, None)
    for cell, (_, channel) in changes.items():
        if channel is not None:
            set_radio(cell, channel)


if __name__ == "__main__":
    event = json.load(sys.stdin)
    apply_changes(event["changes"], event.get("unchanged", []))
