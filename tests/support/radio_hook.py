"""A command for `watch --exec` that retunes simulated radios. It uses only the standard library.

Usage: radio_hook.py DIRECTORY. A radio is slow while OPERATOR.CELL.slow exists there, and fails while
OPERATOR.CELL.broken does. Each event is appended to OPERATOR.events, and each retuning to air.log.
"""

import json
import os
import sys
import time


def append_line(path, value):
    with open(path, "a") as file:
        file.write(json.dumps(value) + "\n")


def retune_radios(event):
    """Return whether every radio in the event's `changes` was retuned."""
    operator, is_done = event["operator"], True
    append_line(f"{operator}.events", event)
    for cell, (_, channel) in event["changes"].items():
        while os.path.exists(f"{operator}.{cell}.slow"):
            time.sleep(0.02)
        if os.path.exists(f"{operator}.{cell}.broken"):
            is_done = False
        else:
            append_line("air.log", [f"{operator}/{cell}", channel])
    return is_done


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    sys.exit(0 if retune_radios(json.load(sys.stdin)) else 1)
