"""P4: an acknowledged change survives crashes, lost unsynced writes and failed writes."""

from collections.abc import Iterator

from chanmesh.simulator.history import History


def check_durability(history: History) -> Iterator[str]:
    for restart in history.restarts:
        if restart.found != restart.acknowledged and restart.found not in restart.later:
            yield (
                f"{restart.operator} restarted at {restart.time} s with revision {restart.found.number}, "
                f"which is neither the acknowledged revision {restart.acknowledged.number} nor a later save"
            )
