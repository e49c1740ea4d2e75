"""The command of each `watch`. Usage: hook.py DIRECTORY MODE, where MODE is changes, transmit or notify.

It appends to air.log in DIRECTORY, and fails at random while OPERATOR.fail exists there.
"""

import json
import os
import random
import sys
import time


def append_record(event, /, **record):
    with open("air.log", "a") as log:
        fields = {"time": time.time(), "operator": event["operator"], "pid": os.getpid()}
        log.write(json.dumps(fields | record) + "\n")


def retune_radios(event, applies_transmit):
    """Switch the changing cells off first, as docs/radios.md says. Return whether no radio has failed."""
    changes = event["changes"]
    steps = [(cell, None) for cell in changes] + [(cell, new) for cell, (_, new) in changes.items() if new]
    for cell, channel in event["transmit"].items() if applies_transmit else ():
        if cell not in changes:
            append_record(event, kind="repeat", cell=cell, channel=channel)
    for cell, channel in [*steps, (None, None)]:
        time.sleep(random.choice((0, 0, 0.02, 0.3)))
        if os.path.exists(f"{event['operator']}.fail") and random.random() < 0.25:
            return False
        if cell is not None:
            append_record(event, kind="tune", cell=cell, channel=channel)
    return True


if __name__ == "__main__":
    os.chdir(sys.argv[1])
    received = json.load(sys.stdin)
    append_record(received, kind="notice" if sys.argv[2] == "notify" else "event", event=received)
    is_done = sys.argv[2] == "notify" or retune_radios(received, sys.argv[2] == "transmit")
    append_record(received, kind="end", is_done=is_done)
    sys.exit(0 if is_done else 1)
