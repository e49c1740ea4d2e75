"""The observation mix: changes of the mode, added to another mix whose cells all state a `current`."""

from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Self

from chanmesh.errors import ChanmeshError
from chanmesh.testing.simulator.administrator import Administrator
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import Snapshot
from chanmesh.testing.simulator.radios.run import RadioRun
from chanmesh.testing.simulator.recorder import Recorder
from chanmesh.testing.simulator.seed_run import SeedRun


def _schedule_modes(cluster: Cluster, recorder: Recorder, random: Random, last_at: float) -> Administrator:
    """Most seeds observe from the first save on. Any of them may still be observing at `last_at`."""
    administrator = Administrator(cluster, recorder)
    times = sorted(random.uniform(0.0, last_at) for _ in range(random.choice([1, 1, 2, 2, 2, 3, 4])))
    if random.random() < 0.7:
        times[0] = 0.0
    for index, time in enumerate(times):
        cluster.scheduler.call_at(time, administrator.set_mode, index % 2 == 0)
    return administrator


class ObservationSeedRun(SeedRun):
    """If it settles in the observation mode, it is checked there, and again after the cut-over."""

    _LAST_REQUEST_AT = 30.0

    def add_observation(self, random: Random) -> Self:
        self._administrator = _schedule_modes(self.cluster, self.recorder, random, self._LAST_REQUEST_AT)
        for document in self._generator.documents.values():
            for cell in document["cells"].values():
                if random.random() < 0.85:
                    cell["current"] = random.choice(
                        cell["channels"] if random.random() < 0.9 else self._generator.channels
                    )
        return self

    def _wait_for_quiescence(self) -> Snapshot | None:
        self._reader.run_for(max(self._LAST_REQUEST_AT + 2.0 - self._scheduler.now, 0.0))
        snapshot = super()._wait_for_quiescence()
        if snapshot is None or not self.cluster.band_plan_schedule.is_observing:
            return snapshot
        self._administrator.set_mode(False)
        self._reader.run_for(2.0)
        return super()._wait_for_quiescence()


class ObservationRadioRun(RadioRun):
    def add_observation(self, random: Random) -> Self:
        administrator = _schedule_modes(self.cluster, self.recorder, random, 60.0)
        self.cluster.scheduler.call_at(80.0, administrator.set_mode, False)
        for _ in range(random.choice([0, 2, 6])):
            write = random.choice([self._clients.apply_export, self._clients.revert_document])
            operator = random.choice(list(self._workload.documents))
            self.cluster.scheduler.call_at(random.uniform(5.0, 70.0), self._write_copy, write, operator)
        return self

    def _write_copy(self, write: Callable[[str], object], operator: str) -> None:
        """An export or a revert moves no radio, so the checks fail if an agent takes it for a statement."""
        if self.cluster.agents[operator].is_running and self.cluster.agents[operator].agent.is_ready:
            with suppress(ChanmeshError):
                write(operator)
                self.cluster.counters["copied_save_count"] += 1
