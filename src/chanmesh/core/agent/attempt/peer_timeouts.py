"""Finds the peers that an attempt has waited for too long."""

from math import inf

from chanmesh.core.agent.attempt.exchange import Exchange
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.options import scale_offline_timeout
from chanmesh.wire.peer import AttemptId


def find_silent_peers(
    context: AgentContext, attempt: AttemptId, exchange: Exchange, started_at: float, now: float
) -> tuple[list[str], float]:
    """Return the peers that are offline or acknowledge nothing for their timeout, and the next such deadline.

    The longer the attempt had run, the more a retry loses, and the longer a peer gets to return. The own
    inbox's delay does not count, because the acknowledgement may be waiting there.
    """
    options, peers = context.options, context.peers
    least_s = (
        options.peer_timeout_s * options.get_timer_factor(attempt.is_global) * (1 << attempt.retry_count)
    )
    silent, deadline = [], inf
    for peer, session in exchange.sessions.items():
        since = session.silent_since if session.awaits_ack else inf
        expires_at = since + max(least_s, since - started_at) + context.load.inbox_delay_s
        if not peers.is_reachable(peer, attempt):
            offline_at = max(peers.unreachable.get(peer, started_at), session.received_at, started_at)
            age_s = offline_at - started_at
            timeout_s = (
                scale_offline_timeout(options.peer_timeout_s, age_s)
                if attempt.is_global
                else max(least_s, age_s)
            )
            expires_at = min(expires_at, offline_at + timeout_s)
        deadline = min(deadline, expires_at)
        if now >= expires_at:
            silent.append(peer)
    return silent, deadline
