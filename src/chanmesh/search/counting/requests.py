"""Runs the counting protocol's tasks, and matches replies to requests.

Nothing here is durable. A reply that a restart loses is a timeout, and a later dead end asks again.
"""

from collections.abc import Generator, Mapping
from typing import TypeVar

from chanmesh.errors import PeerProtocolError
from chanmesh.search.counting.messages import CountingReply, CountingRequest, Stage
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import CountingClaim, Nogood

_Result = TypeVar("_Result")
Task = Generator[None, None, _Result]
"""A coroutine that yields to wait for the agent's next step."""


class RequestScheduler:
    def __init__(self, scope: AttemptScope) -> None:
        self.now = 0.0
        self._scope = scope
        self._tasks: list[Task[None]] = []
        self._replies: dict[int, dict[Peer, Nogood | None]] = {}
        self._request_count = 0

    def add_task(self, task: Task[None]) -> None:
        self._tasks.append(task)

    def run_tasks(self, now: float) -> None:
        self.now = now
        self._tasks = self.resume_tasks(self._tasks)

    def resume_tasks(self, tasks: list[Task[None]]) -> list[Task[None]]:
        """Run each of `tasks` until it waits, and return those that do. A refutation ends them."""
        return [task for task in tasks if not self._scope.is_refuted and next(task, True) is None]

    def receive_reply(self, sender: Peer, reply: CountingReply) -> None:
        if reply.nogood.claim is None:
            raise PeerProtocolError(f"the nogood of counting reply {reply.id} has no claim")
        if sender in (replies := self._replies.get(reply.id, {})):
            replies[sender] = reply.nogood

    def ask_peers(
        self, conjectures: Mapping[Peer, CountingClaim], stage: Stage, relay_count: int, timeout_s: float
    ) -> Task[dict[Peer, Nogood]]:
        """Send each peer its conjecture, and return the answers that arrive within `timeout_s`."""
        # The stage is part of the id, so that after a restart no unlogged answer is taken for a premise.
        self._request_count += 1
        request_id, deadline = self._request_count * len(Stage) + stage, self.now + timeout_s
        replies = self._replies[request_id] = dict.fromkeys(conjectures)
        for peer, conjecture in conjectures.items():
            self._scope.counters["counting_request_count"] += 1
            request = CountingRequest(request_id, stage, conjecture, relay_count, timeout_s)
            self._scope.outbox.send_item(peer, ("counting-request", request_id), request)
        while None in replies.values() and self.now < deadline:
            self._scope.outbox.request_step(deadline)
            yield
        del self._replies[request_id]
        return {peer: nogood for peer, nogood in replies.items() if nogood is not None}
