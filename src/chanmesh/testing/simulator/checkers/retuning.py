"""P9: a nightly run without a change retunes no cell, and neither does a new unconstrained cell."""

from collections.abc import Iterator

from chanmesh.testing.simulator.history import History


def check_retuning(history: History) -> Iterator[str]:
    for probe in history.probes:
        if probe.may_retune:
            continue
        for operator, result in probe.after.results.items():
            earlier = probe.before.results.get(operator)
            if earlier is None or earlier.channels is None or result.channels is None:
                continue
            for cell, channel in earlier.channels.items():
                if result.channels.get(cell) != channel:
                    yield f"{probe.action} retuned {operator}/{cell} from channel {channel}"
