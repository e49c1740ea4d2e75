"""One seed of the liveness mode: faults and contradictions stay while unrelated changes keep arriving.

Every operator has a constraint with each hub and with the two operators before it. A change is unrelated if
it fits the committed channels of every faulty operator, which may be its neighbour.
"""

from collections.abc import Callable
from random import Random
from typing import Any

from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.history import History, TimedRequest
from chanmesh.testing.simulator.network import COORDINATOR, REFERENCE_WAN, TcpNetwork
from chanmesh.testing.simulator.recorder import Recorder, Trace, decode_message
from chanmesh.testing.simulator.scheduler import Scheduler
from chanmesh.wire.control import Vote

CHANGE_TIMEOUT_S = 3.0
"""Below every timeout that waits for a faulty peer, and above a few retransmissions."""
NIGHTLY_TIMEOUT_S = 15.0
DURATION_S = 60.0
CHANGE_COUNT = 120
HUB_COUNT = 3
_OPERATOR_COUNT = 20
_BAND = list(range(20))
_SPARE_BAND = list(range(100, 104))


class _FilteringNetwork(TcpNetwork):
    def __init__(self, scheduler: Scheduler, random: Random) -> None:
        super().__init__(scheduler, random, REFERENCE_WAN, REFERENCE_WAN.rtt_ms / 1000)
        self.isolated: set[str] = set()
        """These operators reach only the coordinator."""
        self.voteless: set[str] = set()

    def send(self, sender: str, receiver: str, deliver: Callable[..., None], *arguments: Any) -> None:
        if COORDINATOR not in (sender, receiver) and self.isolated & {sender, receiver}:
            return
        if sender in self.voteless and isinstance(decode_message(sender, receiver, arguments[-1]), Vote):
            return
        super().send(sender, receiver, deliver, *arguments)


def time_request(
    history: History, scheduler: Scheduler, description: str, timeout_s: float, is_done: Callable[[], bool]
) -> None:
    """Record how long it takes from now until `is_done`."""
    started_at = scheduler.now

    def poll_request() -> None:
        latency_s = scheduler.now - started_at
        if is_done() or latency_s > timeout_s:
            history.timed_requests.append(TimedRequest(description, started_at, latency_s, timeout_s))
        else:
            scheduler.call_later(0.009, poll_request)

    poll_request()


def _create_separation(cell: str, other: str) -> JsonObject:
    return {"type": "separation", "cells": [cell, other], "distance": 1}


def _create_document(operators: list[str], index: int) -> JsonObject:
    """The cell "pinned" differs from the cell "spare" of the previous operator, which can always move."""
    earlier = list(dict.fromkeys(operators[: min(index, HUB_COUNT)] + operators[max(index - 2, 0) : index]))
    neighbours = earlier + operators[index + 1 : None if index < HUB_COUNT else index + 3]
    domains = {"x": _BAND, "spare": _SPARE_BAND, "pinned": _SPARE_BAND[:1]}
    constraints = {peer: _create_separation("x", f"{peer}/x") for peer in earlier}
    if index:
        constraints["pin"] = _create_separation("pinned", f"{operators[index - 1]}/spare")
    cells = {name: {"channels": channels, "shared_with": neighbours} for name, channels in domains.items()}
    return {"operator": operators[index], "cells": cells, "constraints": constraints}


class LivenessRun:
    def __init__(
        self, seed: int, has_faults: bool, agent_options: AgentOptions, trace: Trace | None = None
    ) -> None:
        self._has_faults = has_faults
        self._plan = Random(f"{seed} liveness")
        self._scheduler = scheduler = Scheduler()
        random = Random(self._plan.getrandbits(64))
        self._network = _FilteringNetwork(scheduler, random)
        self.recorder = Recorder(scheduler, trace)
        self.history = self.recorder.history
        options = (Timing(), agent_options, LeaderOptions())
        self.cluster = Cluster(scheduler, random, self._network, *options, self.recorder)
        self._clients = Clients(self.cluster, self.recorder)
        self._operators = [f"op{index}" for index in range(_OPERATOR_COUNT)]
        self._documents = {
            name: _create_document(self._operators, i) for i, name in enumerate(self._operators)
        }
        self._healthy = list(self._operators)

    def run(self) -> None:
        scheduler, plan = self._scheduler, self._plan
        for operator in self._operators:
            self.cluster.add_agent(operator)
            self._patch_document(operator, {})
        scheduler.run_until(30.0)
        faults = [
            self._stop_agent,
            self._pause_agent,
            self._throttle_agent,
            self._fill_disk,
            self._cut_off_from_peers,
            self._withhold_votes,
            self._save_private_contradiction,
            self._save_shared_contradiction,
        ]
        hubs, others = self._operators[:HUB_COUNT], self._operators[HUB_COUNT:]
        victims = plan.sample(hubs, plan.randint(1, HUB_COUNT)) + plan.sample(others, len(faults))
        enabled = plan.sample(faults, plan.randint(1, len(faults))) if self._has_faults else []
        for fault, operator in zip(enabled, victims, strict=False):
            self._healthy.remove(operator)
            scheduler.call_later(plan.uniform(0.0, DURATION_S / 4), self._inject_fault, fault, operator)
        for index in range(CHANGE_COUNT):
            scheduler.call_later(plan.uniform(0.0, DURATION_S), self._submit_change, f"new{index}")
        scheduler.call_later(plan.uniform(0.0, DURATION_S - NIGHTLY_TIMEOUT_S), self._request_nightly_run)
        scheduler.run_until(scheduler.now + DURATION_S + 2 * CHANGE_TIMEOUT_S)

    def _patch_document(self, operator: str, patch: JsonObject) -> None:
        self._documents[operator] = merge_patch(self._documents[operator], patch)
        self._clients.save_document(self._documents[operator])

    # Requests

    def _submit_change(self, name: str) -> None:
        """Add a cell beside any neighbour, and in some changes also make a healthy neighbour retune."""
        plan, operator = self._plan, self._plan.choice(self._healthy)
        peer = plan.choice(self._documents[operator]["cells"]["x"]["shared_with"])
        cells, previous = {name: {"channels": _BAND}}, self._operators[self._operators.index(operator) - 1]
        if previous in self._healthy and plan.random() < 0.5:
            cells["pinned"] = {"channels": [plan.choice(_SPARE_BAND)]}
        self._patch_document(
            operator, {"cells": cells, "constraints": {name: _create_separation(name, f"{peer}/x")}}
        )
        agent = self.cluster.agents[operator].agent
        self._time_request(
            f"the change of {operator}",
            CHANGE_TIMEOUT_S,
            lambda: name in (agent.get_result(agent.applied_epoch).assignment or {}),
        )

    def _request_nightly_run(self) -> None:
        leader = self.cluster.leader
        leader.request_solve(is_cold=False)
        self._time_request(
            "the nightly run",
            NIGHTLY_TIMEOUT_S,
            lambda: any(
                each.kind == "nightly" for each in leader.leader.get_status(leader.read_clock()).history
            ),
        )

    def _time_request(self, description: str, timeout_s: float, is_done: Callable[[], bool]) -> None:
        time_request(self.history, self._scheduler, description, timeout_s, is_done)

    # Faults, none of which heals

    def _inject_fault(self, fault: Callable[[str], None], operator: str) -> None:
        self.recorder.log(f"FAULT {fault.__name__[1:]} {operator}")
        self.cluster.counters[f"{fault.__name__[1:]}_count"] += 1
        fault(operator)

    def _stop_agent(self, operator: str) -> None:
        self.cluster.agents[operator].crash(self.cluster.random)

    def _pause_agent(self, operator: str) -> None:
        self.cluster.agents[operator].pause()

    def _throttle_agent(self, operator: str) -> None:
        """Let the agent run for 1 s in every 6."""
        self._pause_agent(operator)
        self._scheduler.call_later(5.0, self.cluster.agents[operator].resume)
        self._scheduler.call_later(6.0, self._throttle_agent, operator)

    def _fill_disk(self, operator: str) -> None:
        self.cluster.agents[operator].disk_full_until = float("inf")

    def _cut_off_from_peers(self, operator: str) -> None:
        self._network.isolated.add(operator)

    def _withhold_votes(self, operator: str) -> None:
        """Save a change that writes every link of `operator`, and that no attempt can decide."""
        self._network.voteless.add(operator)
        self._patch_document(operator, {"cells": {"pinned": {"channels": [200]}}})

    def _save_private_contradiction(self, operator: str) -> None:
        cells = {name: {"channels": [1]} for name in ("first", "second")}
        self._patch_document(operator, {"cells": cells, "rules": {"typo": _create_separation(*cells)}})

    def _save_shared_contradiction(self, operator: str) -> None:
        peer = self._documents[operator]["cells"]["x"]["shared_with"][0]
        constraint = _create_separation("x", f"{peer}/x") | {"distance": len(_BAND)}
        self._patch_document(operator, {"constraints": {"wide": constraint}})
