"""The age of an attempt, which is what a retry loses, and so how long the attempt waits for a peer.

It outlasts a restart, and an agent that joins late learns it from the first frame.
"""

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.storage.attempt_rows import Resumption
from chanmesh.core.options import scale_offline_timeout, scale_timeout
from chanmesh.wire.control import Presence
from chanmesh.wire.peer import MAX_AGE_MS, AttemptId

MIN_HOP_S = 0.04
"""Counted for the transit of the first frame, because the agents' clocks need not agree."""


class AttemptAge:
    def __init__(
        self, context: AgentContext, attempt: AttemptId, resumption: Resumption | None, now: float
    ) -> None:
        self._context = context
        self._attempt = attempt
        self.opened_at = now
        """When the attempt began at its initiator or, for a large attempt, at this agent."""
        self._has_frame = False
        self._resumption = resumption
        self.opened_at -= resumption.age_s if resumption else 0.0

    def measure_age_ms(self, now: float) -> int:
        return 0 if self._attempt.is_large else int(min(max(0.0, now - self.opened_at) * 1000, MAX_AGE_MS))

    def receive_age(self, age_ms: int, now: float) -> None:
        """Only the frame that an agent joins with counts, or replies would add to the age."""
        if not (
            self._has_frame or self._attempt.is_large or self._attempt.has_initiator(self._context.operator)
        ):
            self.opened_at = min(self.opened_at, now - age_ms / 1000 - MIN_HOP_S)
        self._has_frame = True

    def compute_offline_timeout(self, age_s: float) -> float:
        """Return how long the attempt waits for a peer that has gone offline at `age_s`."""
        options = self._context.options
        if self._attempt.is_large:
            return scale_offline_timeout(options.peer_timeout_s, age_s)
        return scale_timeout(options.offline_peer_timeout_s * (1 << self._attempt.retry_count), age_s)

    def expects_return(self, peer: str, is_resumed: bool, now: float) -> bool:
        """Return whether a search that starts now waits for the unreachable `peer`, instead of fixing it.

        Only a new search could include a fixed peer. One that has just gone offline may be restarting.
        """
        peers, resumption = self._context.peers, self._resumption
        if peers.presence.get(peer) is not Presence.OFFLINE or peer not in peers.unreachable:
            return False
        if resumption is not None and peer in resumption.fixed_peers:
            return False
        age_s = (offline_at := peers.unreachable[peer]) - self.opened_at
        is_lasting = not self._attempt.is_large and age_s >= self._context.options.row_delay_s
        return (is_resumed or is_lasting) and now < offline_at + self.compute_offline_timeout(age_s)
