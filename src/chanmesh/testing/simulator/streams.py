"""The second run of a liveness seed: one member keeps saving while some of its own entries cannot commit.

Each *obstacle* is such an entry, or a slow one. Every save that has a solution gets a deadline, which is
shorter than the stream of saves, so an attempt that each save abandons is reported.
"""

from collections.abc import Callable, Collection
from random import Random

from chanmesh.checkers.problem import JsonObject, merge_patch
from chanmesh.core.options import AgentOptions, LeaderOptions
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster, Timing
from chanmesh.testing.simulator.liveness import time_request
from chanmesh.testing.simulator.losses import Losses
from chanmesh.testing.simulator.network import REFERENCE_WAN, TcpNetwork
from chanmesh.testing.simulator.recorder import Recorder, Trace
from chanmesh.testing.simulator.scheduler import Scheduler

SAVE_TIMEOUT_S = 20.0
STREAM_DURATION_S = 25.0
OBSTACLES = ("held", "blocked", "frozen", "blocked_contradiction", "deferred", "checkpoint")
_SAVE_INTERVALS_S = (0.15, 0.3, 0.6, 1.0)
_MAX_RETURNING_COUNT = 12
_HUB = "hub"


def _create_separation(cell: str, other: str) -> JsonObject:
    return {"type": "separation", "cells": [cell, other], "distance": 1}


def _create_chain(prefix: str, length: int, is_solvable: bool = True) -> list[JsonObject]:
    """Return members on the channels 1 to `length`. If the first leaves its channel, so must all others."""
    names = [f"{prefix}{index}" for index in range(1, length + 1)]
    documents = []
    for index, name in enumerate(names, 1):
        channels = [index] if name == names[-1] and not is_solvable else [index, index + 1]
        cell = {"channels": channels, "current": index, "shared_with": [_HUB, *names[index : index + 1]]}
        constraints = {"k": _create_separation("x", f"{names[index - 2]}/x")} if index > 1 else {}
        documents.append({"operator": name, "cells": {"x": cell}, "constraints": constraints})
    return documents


def _create_conflict(cell: str, *peers: str) -> JsonObject:
    """Return a patch that adds `cell` on channel 1, which the cell of each of `peers` must leave."""
    constraints = {f"{cell}-{peer}": _create_separation(cell, f"{peer}/x") for peer in peers}
    return {"cells": {cell: {"channels": [1]}}, "constraints": constraints}


class StreamRun:
    def __init__(
        self,
        seed: int,
        agent_options: AgentOptions,
        trace: Trace | None = None,
        obstacles: Collection[str] | None = None,
    ) -> None:
        """Without `obstacles`, the seed draws some of `OBSTACLES`."""
        self._plan = plan = Random(f"{seed} streams")
        self._obstacles = plan.sample(OBSTACLES, plan.randint(1, 3)) if obstacles is None else list(obstacles)
        if {"deferred", "checkpoint"}.issubset(self._obstacles):  # Each needs the first revision of the hub.
            self._obstacles.remove("checkpoint")
        self._scheduler = scheduler = Scheduler()
        random = Random(plan.getrandbits(64))
        network = TcpNetwork(scheduler, random, REFERENCE_WAN, REFERENCE_WAN.rtt_ms / 1000)
        self.recorder = Recorder(scheduler, trace)
        self.history = self.recorder.history
        options = (Timing(), agent_options, LeaderOptions(min_unsearched_count=8))
        self.cluster = Cluster(scheduler, random, network, *options, self.recorder)
        self._clients = Clients(self.cluster, self.recorder)
        self._document: JsonObject = {"operator": _HUB, "cells": {"spare": {"channels": [0], "current": 0}}}
        self._returning = [f"r{index}" for index in range(plan.randint(2, _MAX_RETURNING_COUNT))]

    def run(self) -> None:
        scheduler, plan, obstacles = self._scheduler, self._plan, self._obstacles
        self._save_first_revisions()
        if "checkpoint" not in obstacles:
            scheduler.run_until(20.0)
        else:
            scheduler.run_until(
                20.0, lambda: all(each.agent.in_force for each in self.cluster.agents.values())
            )
            self._time_request("the link that the checkpoint defers", lambda: self._get_channel("c1") == 2)
        self.cluster.agents["offline1"].crash(self.cluster.random)
        if "frozen" in obstacles:
            self.cluster.agents["frozen1"].crash(self.cluster.random)
            Losses(self.cluster, self.recorder).lose_disk("frozen1", has_key=True)
            self.cluster.agents["frozen1"].start()
        if "deferred" in obstacles:
            self._defer_links()
        for obstacle in obstacles:
            scheduler.call_later(plan.uniform(0.0, 2.0), self._save_obstacle, obstacle)
        scheduler.call_later(plan.uniform(2.0, 4.0), self._save_slow_change)
        interval_s = plan.choice(_SAVE_INTERVALS_S)
        for index in range(1, int(STREAM_DURATION_S / interval_s)):
            scheduler.call_later(index * interval_s, self._save_unrelated_change, index)
        scheduler.run_until(scheduler.now + STREAM_DURATION_S + SAVE_TIMEOUT_S + 1)

    def _save_first_revisions(self) -> None:
        plan, documents = self._plan, [self._document]
        documents += _create_chain("slow", plan.randint(2, 5)) + _create_chain("offline", 1)
        if "frozen" in self._obstacles:
            documents += _create_chain("frozen", 1)
        if "held" in self._obstacles or "blocked_contradiction" in self._obstacles:
            documents += _create_chain("stuck", plan.randint(1, 5), is_solvable=False)
        if "deferred" in self._obstacles:
            documents += _create_chain("late", plan.randint(2, 5)) + _create_chain("rigid", 1, False)
            blocked = _create_chain("blocked", 1)[0]
            blocked["cells"]["x"]["shared_with"].append("offline1")
            blocked["cells"]["x"]["channels"] = [1, 3]
            offline = next(each for each in documents if each["operator"] == "offline1")
            offline["cells"]["y"] = {"channels": [3, 4], "current": 3}
            offline["constraints"]["k"] = _create_separation("y", "blocked1/x")
            cell = {"channels": [2], "current": 2, "shared_with": [_HUB]}
            documents += [blocked, *({"operator": name, "cells": {"x": cell}} for name in self._returning)]
        if "checkpoint" in self._obstacles:
            documents += _create_chain("c", plan.randint(12, 20))
            documents[0] = self._document = merge_patch(self._document, _create_conflict("first", "c1"))
            self._document["cells"]["first"]["current"] = 1
        for document in documents[1:] if "deferred" in self._obstacles else documents:
            self.cluster.add_agent(document["operator"])
            self._clients.save_document(document)

    def _patch_document(self, patch: JsonObject) -> None:
        self._document = merge_patch(self._document, patch)
        self._clients.save_document(self._document)

    def _get_channel(self, operator: str, cell: str = "x") -> int | None:
        in_force = self.cluster.agents[operator].agent.in_force
        return None if in_force is None else in_force.assignment.get(cell)

    def _time_request(self, description: str, is_done: Callable[[], bool]) -> None:
        description = f"beside {sorted(self._obstacles)}, {description}"
        time_request(self.history, self._scheduler, description, SAVE_TIMEOUT_S, is_done)

    def _defer_links(self) -> None:
        """Of the deferred links, one is blocked, one is contradictory, and one needs a slow search."""
        scheduler, agents, solvable = self._scheduler, self.cluster.agents, [*self._returning, "late1"]
        peers = [*solvable, "blocked1", "rigid1"]
        for peer in peers:
            agents[peer].crash(self.cluster.random)
        scheduler.run_until(scheduler.now + 5)
        history = self.cluster.add_agent(_HUB).agent.history
        self._patch_document(_create_conflict("deferred", *peers))
        is_deferred = scheduler.run_until(
            scheduler.now + SAVE_TIMEOUT_S, lambda: set(peers).issubset(history.last_entry.unverified)
        )
        assert is_deferred, f"{_HUB} has not deferred {peers}"
        for peer in peers:
            scheduler.call_later(self._plan.uniform(0.0, 2.0), agents[peer].start)
        self._time_request(
            "the returned members' links", lambda: set(solvable).isdisjoint(history.last_entry.unverified)
        )

    def _save_obstacle(self, obstacle: str) -> None:
        self.recorder.log(f"OBSTACLE {obstacle}")
        if obstacle == "held":
            cells = {name: {"channels": [1]} for name in ("p", "q")}
            private = {"cells": cells, "rules": {"typo": _create_separation("p", "q")}}
            self._patch_document(self._plan.choice([private, _create_conflict(obstacle, "stuck1")]))
        elif obstacle in ("blocked", "frozen"):
            self._patch_document(
                _create_conflict(obstacle, "frozen1" if obstacle == "frozen" else "offline1")
            )
        elif obstacle == "blocked_contradiction":
            self._patch_document(_create_conflict("both", "offline1", "stuck1"))
            agent = self.cluster.agents[_HUB].agent
            number = agent.saved_revision

            def is_refuted() -> bool:
                result = agent.history.find_result(agent.applied_epoch)
                return result is not None and result.status == "unsatisfiable" and result.revision >= number

            self._time_request("the refutation of the blocked save", is_refuted)

    def _save_slow_change(self) -> None:
        self._patch_document(_create_conflict("slow", "slow1"))
        self._time_request("the slow save", lambda: self._get_channel(_HUB, "slow") is not None)

    def _save_unrelated_change(self, index: int) -> None:
        """Add a private cell, or edit the one that all edits share."""
        cell = f"new{index}" if self._plan.random() < 0.2 else "spare"
        self._patch_document({"cells": {cell: {"channels": [index], "current": None}}})
        self._time_request(f"save {index}", lambda: (self._get_channel(_HUB, cell) or 0) >= index)
