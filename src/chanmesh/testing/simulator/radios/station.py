"""One operator's radios, and the hook or the person that follows its agent."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from random import Random
from typing import Literal

from chanmesh.errors import ChanmeshError
from chanmesh.hooks.timeouts import Hook
from chanmesh.model.clearance import ClearanceStatus, RunOutcome
from chanmesh.testing.air.log import AirLog, Completion, Confirmation, Order, Tuning
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.radios.watch import SimulatedWatch

POLL_INTERVAL_S = 2.0
LINK_CHECK_INTERVAL_S = 0.1
_SECONDS_PER_DAY = 86_400

Client = Literal["serial", "per_cell", "person", "careless", "absent"]
"""A hook, a person who follows the cells' states, one who follows the targets at once, or nobody."""


@dataclass(slots=True)
class Behaviour:
    client: Client
    max_delay_s: float = 0.0
    """The time that one radio takes."""
    failure_probability: float = 0.0
    crash_probability: float = 0.0
    """Both apply before each radio and before the confirmation. After a crash, the agent hears nothing."""
    is_confirming: bool = True
    """False crashes after the last radio of every run."""
    has_state_file: bool = True
    """Without one, each start of `watch` is a first start."""
    applies_transmit: bool = True
    """The hook tunes every radio of an event's `transmit`, and not only those of its `changes`."""


def _is_closed(window: str | None, time: float) -> bool:
    """`window` is "HH:MM-HH:MM UTC", and simulated time starts at midnight."""
    if window is None:
        return False
    start, end = (3600 * int(each[:2]) + 60 * int(each[3:]) for each in window.split()[0].split("-"))
    return (time - start) % _SECONDS_PER_DAY >= (end - start) % _SECONDS_PER_DAY


class Station:
    def __init__(
        self,
        cluster: Cluster,
        operator: str,
        behaviour: Behaviour,
        log: AirLog,
        random: Random,
        add_radios: Callable[[], None],
    ) -> None:
        self.behaviour = behaviour
        self.air: dict[str, int | None] = {}
        self.misstated_cells: set[str] = set()
        """The cells that were added again, with a `current` that may be wrong, until that is corrected."""
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self._operator = operator
        self._log = log
        self._random = random
        self._add_radios = add_radios
        self._watch: SimulatedWatch | None = None
        self._is_person_busy = False
        self._followed: object = None
        self._request: object = None
        """The agent whose reply is awaited."""
        self._version = -1

    @property
    def is_idle(self) -> bool:
        return not (self._is_person_busy or (self._watch is not None and self._watch.scheduler.hooks))

    def add_radio(self, cell: str, current: int | None) -> None:
        if cell in self.air:
            self.misstated_cells.add(cell)
        else:
            self.tune_radio(cell, current, 0, is_cleared=False)

    def retune_by_hand(self, cell: str, channel: int | None, epoch: int) -> None:
        """As `set --current` does, the operator also confirms the channel."""
        self.tune_radio(cell, channel, epoch, is_cleared=False)
        self.misstated_cells.add(cell)

    def tune_radio(
        self, cell: str, channel: int | None, epoch: int, is_cleared: bool, is_repeated: bool = False
    ) -> None:
        if self.air.get(cell) != channel:
            self._log.events.append(
                Tuning(self._scheduler.now, (self._operator, cell), channel, epoch, is_cleared, is_repeated)
            )
            self._cluster.counters["radio.stop_count" if channel is None else "radio.start_count"] += 1
        self.air[cell] = channel

    def _get_driver(self) -> AgentDriver | None:
        driver = self._cluster.agents.get(self._operator)
        return driver if driver is not None and driver.is_running and not driver.pause_count else None

    def start_polling(self) -> None:
        self._scheduler.call_later(POLL_INTERVAL_S, self.start_polling)
        self.poll_agent()

    def _follow_steps(self, driver: AgentDriver) -> bool:
        """A long poll returns as soon as the agent has news."""
        if driver.clearance.version != self._version and self.behaviour.client in ("serial", "per_cell"):
            self.poll_agent()
        return False

    def poll_agent(self) -> None:
        client, driver = self.behaviour.client, self._get_driver()
        if driver is None or client == "absent" or self._request is driver.clearance or self._is_person_busy:
            return
        if self._followed is not driver.clearance:
            self._followed = driver.clearance
            driver.call_after_steps(partial(self._follow_steps, driver))
        self._add_radios()
        if (
            self.is_idle
            and not (self._watch and self._watch.scheduler.reports)
            and self._state_channels(driver)
        ):
            return
        if client in ("per_cell", "serial"):
            self._poll_as_watch(driver)
        elif self.is_idle:
            if self._watch is not None:
                self._watch.stop()
            driver.clearance.set_manual_mode()
            if client == "person" and driver.clearance.is_checking_links():  # The API's reply waits for that.
                self._scheduler.call_later(LINK_CHECK_INTERVAL_S, self.poll_agent)
            else:
                self._follow_status(driver, driver.clearance.get_status(), is_careful=client == "person")

    def _await_reply(self, driver: AgentDriver, on_reply: Callable[[], None]) -> None:
        def receive_reply() -> None:
            self._request = None
            self._add_radios()
            on_reply()

        self._request = driver.clearance
        driver.call_when_durable(receive_reply)

    def _state_channels(self, driver: AgentDriver) -> bool:
        """Tell the agent the channels that it does not know. Return whether there are any."""
        if driver.agent.in_force is None or not (
            self.misstated_cells or driver.clearance.count_retunings().unknown_count
        ):
            return False
        cells = driver.clearance.get_status().cells
        names = [
            name for name, each in cells.items() if each.state == "unknown" or name in self.misstated_cells
        ]
        for name in self.air.keys() - cells.keys() if names else ():  # The agent has lost its removal.
            self.tune_radio(name, None, driver.agent.applied_epoch, is_cleared=False)
        if names:
            self._cluster.counters["radio.statement_count"] += 1
            self._confirm_channels(driver, {name: self.air.get(name) for name in names})
        return bool(names)

    def _confirm_channels(self, driver: AgentDriver, channels: Mapping[str, int | None]) -> None:
        try:
            driver.clearance.confirm_channels(channels)
        except ChanmeshError:
            return  # A cell was removed or the state lost, and the next poll shows that.
        self._log.statements += self._list_confirmations(channels, driver.agent.applied_epoch)
        self._await_reply(driver, partial(self._log_confirmations, channels, driver.agent.applied_epoch))

    def _log_confirmations(self, channels: Mapping[str, int | None], epoch: int) -> None:
        self.misstated_cells -= channels.keys()
        self._log.events += self._list_confirmations(channels, epoch)

    def _list_confirmations(self, channels: Mapping[str, int | None], epoch: int) -> list[Confirmation]:
        now, operator = self._scheduler.now, self._operator
        return [Confirmation(now, (operator, name), channel, epoch) for name, channel in channels.items()]

    def _list_closed_cells(self, driver: AgentDriver) -> frozenset[str]:
        cells = driver.agent.document.cells.items()
        return frozenset(name for name, cell in cells if _is_closed(cell.window, self._scheduler.now))

    # A hook

    def _poll_as_watch(self, driver: AgentDriver) -> None:
        if self._watch is None:
            self._log.events.append(
                Order(self._scheduler.now, self._operator, "per_cell", driver.agent.applied_epoch, {})
            )
            self._watch = SimulatedWatch(self._operator)
        watch, now = self._watch, self._scheduler.now
        watch.restart_if_due(self.behaviour.client == "per_cell", self.behaviour.has_state_file)
        watch.scheduler.take_overdue_hooks(now)
        poll = watch.send_poll(driver, now)
        self._version = driver.clearance.version
        if poll is None:
            return
        if (run := poll.reply.run) is not None:
            channels = {cell: channel for cell, (_, channel) in run.changes.items()}
            closed = self._list_closed_cells(driver)
            self._log.events.append(Order(now, self._operator, "per_cell", run.epoch, channels, closed))
        epoch = driver.agent.applied_epoch
        self._log.statements += self._list_confirmations(poll.confirmed, epoch)

        def receive_reply() -> None:
            if poll.reply.is_stored:
                self._log_confirmations(poll.confirmed, epoch)
            for hook in watch.receive_reply(poll, self._scheduler.now):
                self._start_hook(watch, hook)
            if poll.needs_sync:
                self.poll_agent()

        if poll.needs_sync:
            self._await_reply(driver, receive_reply)
        else:
            receive_reply()

    def _start_hook(self, watch: SimulatedWatch, hook: Hook) -> None:
        event = hook.event
        channels = [
            (cell, channel)
            for cell, channel in event.transmit.items()
            if cell in event.changes
            or (
                self.behaviour.applies_transmit
                and self.air.get(cell) != channel
                and cell not in self.misstated_cells
            )
        ]

        def finish_hook(outcome: RunOutcome | None) -> None:
            if outcome == "done" and event.run is not None:
                cells = tuple(event.changes)
                self._log.events.append(Completion(self._scheduler.now, self._operator, cells, event.epoch))
            watch.finish_hook(hook, outcome, self._scheduler.now)
            if outcome is not None:
                self._scheduler.call_later(0.0, self.poll_agent)

        self._tune_radios(self._random.sample(channels, len(channels)), event.epoch, True, finish_hook, hook)

    def _tune_radios(
        self,
        remaining: list[tuple[str, int | None]],
        epoch: int,
        is_cleared: bool,
        on_end: Callable[[RunOutcome | None], None],
        hook: Hook | None = None,
    ) -> None:
        """`on_end` gets None after a crash."""
        behaviour, draw = self.behaviour, self._random.random()

        def tune_next() -> None:
            self._add_radios()
            if hook is not None and hook.is_killed:
                self._cluster.counters["radio.killed_hook_count"] += 1
                on_end("failed")
                return
            is_repeated = hook is not None and remaining[0][0] not in hook.event.changes
            self.tune_radio(*remaining[0], epoch, is_cleared, is_repeated)
            self._tune_radios(remaining[1:], epoch, is_cleared, on_end, hook)

        if draw < behaviour.failure_probability + behaviour.crash_probability:
            has_failed = draw < behaviour.failure_probability
            self._cluster.counters["radio.failure_count" if has_failed else "radio.crash_count"] += 1
            self._scheduler.call_later(behaviour.max_delay_s, on_end, "failed" if has_failed else None)
        elif remaining:
            self._scheduler.call_later(behaviour.max_delay_s * self._random.random() ** 3, tune_next)
        else:
            on_end("done" if behaviour.is_confirming else None)

    # A person

    def _follow_status(self, driver: AgentDriver, status: ClearanceStatus, is_careful: bool) -> None:
        channels = {
            name: None if is_careful and cell.must_stop else cell.target
            for name, cell in status.cells.items()
            if cell.state not in ("on_air", "unknown")
            and (cell.may_transmit or cell.must_stop or not is_careful)
        }
        if not channels:
            return
        if is_careful:
            closed = self._list_closed_cells(driver)
            self._log.events.append(
                Order(self._scheduler.now, self._operator, "manual", status.epoch, channels, closed)
            )

        def finish_work(outcome: RunOutcome | None) -> None:
            self._is_person_busy = False
            if outcome == "done" and is_careful:
                self._log.events.append(
                    Completion(self._scheduler.now, self._operator, tuple(channels), status.epoch)
                )
            if outcome == "done" and (current := self._get_driver()) is not None:
                self._confirm_channels(current, channels)

        def start_work() -> None:
            self._is_person_busy = True
            self._tune_radios(list(channels.items()), status.epoch, is_careful, finish_work)

        self._await_reply(driver, start_work)
