"""Simulated radios, which are slow and fail under load. Only this module knows what is on the air."""

import asyncio
from collections import defaultdict

DELAYS_S = (0, 0, 0.02, 0.1, 0.5, 1.5, 4)
OUTCOME_WEIGHTS = {"done": 78, "failed_before": 5, "failed_off": 4, "failed_after": 5, "crashed": 8}
"""After `failed_after` and `crashed`, the radios are retuned. After `failed_off`, some of them are off."""


class Radios:
    """A *use* lasts from the instruction to start on a channel until the radio has left that channel."""

    def __init__(self, recorder):
        self.recorder = recorder
        self.uses = defaultdict(dict)
        """Operator to cell to the use that is on the air."""
        self.run_counts = defaultdict(int)
        self.started_cells = set()
        for operator, document in recorder.initial.items():
            for name, cell in document["cells"].items():
                if "current" in cell:
                    use = self.begin_use(operator, name, cell["current"], source="current", epoch=0)
                    self.set_use(operator, name, use)

    def get_channels(self, operator):
        return {cell: use["channel"] for cell, use in self.uses[operator].items()}

    def begin_use(self, operator, cell, channel, **fields):
        use = {
            "operator": operator,
            "cell": cell,
            "channel": channel,
            "told_s": self.recorder.get_time(),
            "previous_channel": self.get_channels(operator).get(cell),
            "is_first": (operator, cell) not in self.started_cells,
            **fields,
        }
        self.recorder.history["uses"].append(use)
        return use

    def set_use(self, operator, cell, use):
        """Put `use` on the air. None switches the radio off."""
        if previous := self.uses[operator].pop(cell, None):
            previous["end_s"] = self.recorder.get_time()
        if use:
            self.uses[operator][cell] = use
            self.started_cells.add((operator, cell))

    async def retune_cells(self, operator, channels, **fields):
        """Return a key of `OUTCOME_WEIGHTS`. Each cell uses its old and its new channel until the end."""
        rng, on_air, outcome = self.recorder.rng, self.get_channels(operator), "done"
        fields["run_cells"] = list(channels)
        uses = {
            cell: None if channel is None else self.begin_use(operator, cell, channel, **fields)
            for cell, channel in channels.items()
            if channel != on_air.get(cell)
        }
        if self.recorder.is_loading and channels:
            outcome = rng.choices(list(OUTCOME_WEIGHTS), list(OUTCOME_WEIGHTS.values()))[0]
            self.run_counts[operator] += 1
            await asyncio.sleep(rng.choice(DELAYS_S))
            self.run_counts[operator] -= 1
        self.recorder.history["run_outcomes"].append(outcome)
        for cell, use in uses.items():
            is_started = outcome != "failed_before" and (outcome != "failed_off" or rng.random() < 0.5)
            if outcome != "failed_before":
                self.set_use(operator, cell, use if is_started else None)
            if use and not is_started:
                use["end_s"] = self.recorder.get_time()
        return outcome
