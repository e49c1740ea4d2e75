"""The radios of a fault test: each operator's hook is slow, fails, and crashes before it confirms."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from random import Random

from chanmesh.errors import ChanmeshError
from chanmesh.model.clearance import Run, RunOutcome
from chanmesh.model.instructions import InstructionRequest, Instructions
from chanmesh.testing.air.log import Cell, Completion, Confirmation, Order, Tuning
from chanmesh.testing.history.format import RadiosSettled, Targets
from chanmesh.testing.launcher.chaos.recorder import REQUEST_TIMEOUT_S, RETRY_INTERVAL_S, Recorder
from chanmesh.testing.launcher.polling import join_tasks
from chanmesh.testing.workloads.files import Change

WINDOW = "00:00-00:01 UTC"
"""A retuning window that is closed during nearly every test, until a change removes it."""
POLL_TIMEOUT_S = 5.0
RING_INTERVAL_S = 8.0
"""A further ring of cells starts to rotate this often."""


def generate_rotations(operators: Sequence[str], seed: int, duration_s: float) -> Iterator[Change]:
    """Yield changes that keep moving one cell of a clique onto the others' channels, in chains and swaps."""
    random = Random(f"radios/{seed}")
    for index in range(1 + int(duration_s / RING_INTERVAL_S)):
        name, at_s = f"ring{index}", index * RING_INTERVAL_S / 2
        members = random.sample(operators, random.randint(2, 4))
        channels = list(range(1, len(members) + random.randint(1, 2)))
        for rank, operator in enumerate(members):
            others = [each for each in members if each != operator]
            cell = {"channels": channels, "current": channels[rank], "shared_with": others}
            constraints = {
                f"{name}-{each}": {"type": "separation", "cells": [name, f"{each}/{name}"], "distance": 1}
                for each in members[:rank]
            }
            if rank and random.random() < 0.2:
                cell["window"] = WINDOW
                yield Change(
                    max(random.uniform(0.7, 1) * duration_s, at_s + 0.1),
                    operator,
                    {"cells": {name: {"window": None}}},
                )
            yield Change(at_s, operator, {"cells": {name: cell}, "constraints": constraints})
        while (at_s := at_s + random.choice((0.3, 2.0, 5.0))) < duration_s:
            yield Change(at_s, members[0], {"cells": {name: {"channels": [random.choice(channels)]}}})


def add_rotations(
    changes: Sequence[Change], operators: Sequence[str], seed: int, duration_s: float
) -> list[Change]:
    return sorted(
        [*changes, *generate_rotations(operators, seed, duration_s)], key=lambda change: change.at_s
    )


def _find_openings(changes: Sequence[Change]) -> dict[Cell, float]:
    """Return when each window is removed."""
    return {
        (change.operator, name): change.at_s
        for change in changes
        for name, cell in (change.patch.get("cells") or {}).items()
        if cell is not None and cell.get("window", WINDOW) is None
    }


@dataclass(eq=False)
class _Station:
    recorder: Recorder
    operator: str
    random: Random
    openings: Mapping[Cell, float]
    air: dict[str, int | None] = field(default_factory=dict)
    running: set[int] = field(default_factory=set)
    last_sequence: int = 0
    is_settled: bool = False
    blockers: set[str] = field(default_factory=set)
    """The operators that its cells wait for."""

    def __post_init__(self) -> None:
        self.radios = self.recorder.clients[self.operator].radios
        self.max_delay_s = self.random.choice((0.0, 0.0, 0.3, 3.0))
        self.fault_probability = self.random.choice((0.0, 0.0, 0.1, 0.3))

    async def follow_agent(self) -> None:
        async with asyncio.TaskGroup() as runs:
            version = None
            while True:
                request = InstructionRequest(
                    "chaos", True, False, tuple(self.running), self.last_sequence, version
                )
                try:
                    async with asyncio.timeout(REQUEST_TIMEOUT_S):
                        reply = await self.radios.request_instructions(request, POLL_TIMEOUT_S)
                        self._update_cells(reply)
                        if reply.run is not None:
                            self._receive_run(reply.run, reply)
                            runs.create_task(self._execute_run(reply.run))
                        version = reply.version if await self._state_channels(reply) else None
                except (ChanmeshError, TimeoutError):
                    version, self.is_settled = None, False
                    await asyncio.sleep(RETRY_INTERVAL_S)

    def _tune_radio(self, cell: str, channel: int | None, epoch: int, is_cleared: bool) -> None:
        if self.air.get(cell) != channel:
            tuning = Tuning(self.recorder.get_time(), (self.operator, cell), channel, epoch, is_cleared)
            self.recorder.record_radio(tuning)
        self.air[cell] = channel

    def _update_cells(self, reply: Instructions) -> None:
        """A new cell's radio is on the channel that the agent has taken from its `current`."""
        cells = reply.status.cells
        self.air = {
            name: channel for name, channel in self.air.items() if name in cells or channel is not None
        }
        for name in cells.keys() - self.air.keys():
            self._tune_radio(name, cells[name].on_air, 0, is_cleared=False)
        self.is_settled = all(cell.state in ("on_air", "needs_consent") for cell in cells.values())
        self.blockers = {blocker.operator for cell in cells.values() for blocker in cell.waiting_for}

    async def _state_channels(self, reply: Instructions) -> bool:
        """Tell the agent the channels that it has lost. Return False if that has to wait."""
        cells = reply.status.cells
        unknown = [name for name, cell in cells.items() if cell.state == "unknown"]
        if not unknown:
            return True
        if self.running or all(cell.target is None for cell in cells.values()):
            await asyncio.sleep(RETRY_INTERVAL_S)
            return False
        for name in self.air.keys() - cells.keys():  # The agent has lost its removal.
            self._tune_radio(name, None, reply.status.epoch, is_cleared=False)
        channels = {name: self.air[name] for name in unknown}
        await self._confirm_cells(
            channels, reply.status.epoch, lambda: self.radios.confirm_channels(channels)
        )
        return True

    async def _confirm_cells(
        self, channels: Mapping[str, int | None], epoch: int, send: Callable[[], Awaitable[object]]
    ) -> None:
        await send()
        for name, channel in channels.items():
            self.recorder.record_radio(
                Confirmation(self.recorder.get_time(), (self.operator, name), channel, epoch)
            )

    def _receive_run(self, run: Run, reply: Instructions) -> None:
        self.running.add(run.sequence)
        self.last_sequence, now = run.sequence, self.recorder.get_time()
        if reply.result is not None and reply.result.channels is not None:
            self.recorder.record_radio(Targets(self.operator, reply.result.epoch, reply.result.channels))
        is_open = time.time() % 86_400 < 60 + REQUEST_TIMEOUT_S
        closed = (name for name in run.changes if now < self.openings.get((self.operator, name), 0))
        channels = {name: channel for name, (_, channel) in run.changes.items()}
        order = Order(
            now, self.operator, "per_cell", run.epoch, channels, frozenset(() if is_open else closed)
        )
        self.recorder.record_radio(order)

    async def _execute_run(self, run: Run) -> None:
        await asyncio.gather(*(self._retune_group(run, group) for group in run.groups))
        self.running.remove(run.sequence)

    async def _retune_group(self, run: Run, group: tuple[str, ...]) -> None:
        """A fault strikes before any radio or after any. A crash reports no outcome."""
        random, channels = self.random, {name: run.changes[name][1] for name in group}
        has_fault = random.random() < self.fault_probability
        outcome: RunOutcome | None = random.choice(("failed", None)) if has_fault else "done"
        for name in group[: random.randint(0, len(group))] if has_fault else group:
            await asyncio.sleep(self.max_delay_s * random.random() ** 3)
            self._tune_radio(name, channels[name], run.epoch, is_cleared=True)
        with contextlib.suppress(ChanmeshError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                if outcome == "done":
                    self.recorder.record_radio(
                        Completion(self.recorder.get_time(), self.operator, group, run.epoch)
                    )
                    await self._confirm_cells(
                        channels, run.epoch, lambda: self.radios.finish_run(run.sequence, "done", group)
                    )
                elif outcome is not None:
                    await self.radios.finish_run(run.sequence, outcome, group)


class RadioLoad:
    def __init__(
        self, recorder: Recorder, operators: Iterable[str], changes: Sequence[Change], seed: int
    ) -> None:
        self._recorder = recorder
        openings = _find_openings(changes)
        self._stations = [_Station(recorder, name, Random(f"{seed}/{name}"), openings) for name in operators]
        self._task = asyncio.create_task(
            join_tasks([asyncio.create_task(station.follow_agent()) for station in self._stations])
        )

    def repair_radios(self) -> None:
        for station in self._stations:
            station.max_delay_s = station.fault_probability = 0.0

    async def wait_for_radios(self, timeout_s: float) -> None:
        """Return once every cell is on its target, or after `timeout_s`. The checker reports the others."""
        names = tuple(station.operator for station in self._stations)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not (self._task.done() or all(each.is_settled for each in self._stations)):
                    blockers = {name for each in self._stations for name in each.blockers}
                    await asyncio.gather(*map(self._confirm_targets, blockers.difference(names)))
                    await asyncio.sleep(RETRY_INTERVAL_S)
        is_partial = len(names) < len(self._recorder.clients)
        self._recorder.record_radio(RadiosSettled(self._recorder.get_time(), names if is_partial else ()))

    async def _confirm_targets(self, operator: str) -> None:
        """An operator without radios claims every earlier target, until a person confirms the last one."""
        radios = self._recorder.clients[operator].radios
        with contextlib.suppress(ChanmeshError):
            await radios.confirm_epoch((await radios.get_status()).epoch)

    async def close(self) -> None:
        self._task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._task
