"""Runs the counting protocol's tasks, and matches replies to requests.

Nothing here is durable. A reply that a restart loses is a timeout, and a later dead end asks again.
"""

from collections.abc import Generator, Mapping
from typing import TypeVar

from chanmesh.errors import PeerProtocolError
from chanmesh.search.learning.messages import CountingReply, CountingRequest, Stage
from chanmesh.search.problem import Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.search.wire_types import CountingClaim, Nogood

_Result = TypeVar("_Result")
Task = Generator[None, None, _Result]
"""A coroutine that yields to wait for the agent's next step."""


def validate_claim(claim: CountingClaim | None) -> None:
    """Raise `PeerProtocolError` unless `claim` has footprints of one kind, and valid indices into them."""
    if claim is None:
        raise PeerProtocolError("the nogood of a counting reply has no claim")
    kinds = {(footprint.width > 0, len(footprint.slots)) for footprint in claim.footprints}
    if len(kinds) > 1:
        raise PeerProtocolError(f"footprints mix the (has width, slot count) pairs {sorted(kinds)}")
    for slot in (slot for footprint in claim.footprints for slot in footprint.slots):
        if len(slot) % 2 or list(slot) != sorted(set(slot)):
            raise PeerProtocolError("a slot is not an even number of increasing boundaries")
    for cell in claim.cells:
        if (index := max([cell.footprint, *(each for _, each in cell.exclusions)])) >= len(claim.footprints):
            raise PeerProtocolError(f"a footprint index is {index}; expected below {len(claim.footprints)}")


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
        self._tasks = [task for task in self._tasks if next(task, True) is None]

    def receive_reply(self, sender: Peer, reply: CountingReply) -> None:
        validate_claim(reply.nogood.claim)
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
