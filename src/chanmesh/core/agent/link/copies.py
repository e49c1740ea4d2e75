"""Exchanges the ends of a link without an attempt, which a frozen member cannot join.

A frozen member asks every neighbour, for its draft. A member in force asks a frozen neighbour whose link it
has to verify. Both messages have the sender's end in force, so both ends then hold the same unverified link,
and the leader verifies it by their digests. A copy never makes a link verified, and never edits a document.
"""

from collections.abc import Callable, Iterable
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import satisfies_link
from chanmesh.core.agent.link.sealing import build_checked_end
from chanmesh.core.agent.link.state import UNKNOWN_END, LinkState, map_values
from chanmesh.core.recovery.draft import Draft
from chanmesh.wire.control import Presence
from chanmesh.wire.peer import CopyMessage, CopyReply, CopyRequest, End

_RETRY_BACKOFF = Backoff(0.5, 30.0)


class LinkCopier:
    def __init__(self, context: AgentContext, request_sync: Callable[[], None]) -> None:
        self._context = context
        self._committed = context.committed
        self._request_sync = request_sync
        self._answered: set[str] = set()
        self._requests: dict[str, tuple[int, float, float]] = {}
        """For each asked peer: the number of requests, and the times of the first and of the next one."""

    def discard_answers(self) -> None:
        self._answered, self._requests = set(), {}

    def _find_own_end(self, peer: str) -> End | None:
        end = self._committed.find_own_end(peer) if peer in self._committed.links else None
        return None if end is None else (end.declaration, end.values)

    def _build_reply(self, peer: str) -> CopyReply:
        epoch, link = self._committed.header.applied_epoch, self._committed.links.get(peer)
        if link is None or link.peer == UNKNOWN_END:
            return CopyReply(epoch, self._find_own_end(peer))
        copy = (link.peer.declaration, link.peer.values)
        return CopyReply(epoch, self._find_own_end(peer), copy, link.peer_stamp, link.peer_epoch)

    def receive_message(self, peer: str, message: CopyMessage) -> None:
        header = self._committed.header
        if isinstance(message, CopyRequest) and message.epoch > header.applied_epoch:
            self._request_sync()  # The sender repeats its request.
            return
        if isinstance(message, CopyReply) and message.epoch < header.state_epoch:
            return  # The sender has yet to apply the own end in force.
        if message.sender_end is not None:
            self._store_peer_end(peer, message.sender_end)
        if isinstance(message, CopyRequest):
            self._context.output.peer_messages.append((peer, self._build_reply(peer)))
        elif peer in self._requests and peer not in self._answered:
            self._update_draft(peer, message)
            self._answered.add(peer)

    def _store_peer_end(self, peer: str, received: End) -> None:
        committed, link = self._committed, self._committed.links.get(peer)
        if link is None or link.state is not LinkState.UNVERIFIED:
            return
        end = build_checked_end(*received, self._context.operator)
        if end != link.peer and satisfies_link(committed.find_own_end(peer) or UNKNOWN_END, end):
            committed.set_link(peer, replace(link, peer=end))
        if committed.link_digests.get(peer):
            self._request_sync()

    def _update_draft(self, peer: str, reply: CopyReply) -> None:
        committed, frozen = self._committed, self._committed.tracker.frozen
        if frozen is None or reply.receiver_end is None or committed.find_own_end(peer) is not None:
            return
        end = build_checked_end(*reply.receiver_end, peer)
        is_later = reply.written_epoch > frozen.draft_epoch or not self._context.stamps.contains(reply.stamp)
        if is_later or not frozen.draft_epoch:
            committed.draft_ends.put(peer, end.declaration)
            committed.set_preferred_values(map_values(end))

    def _list_unanswered(self) -> list[str]:
        """Return the neighbours of a frozen member whose copies its draft lacks."""
        committed = self._committed
        peers = committed.links.keys() - self._answered
        return sorted(peer for peer in peers if committed.links[peer].own == UNKNOWN_END)

    def _iterate_asked(self) -> Iterable[str]:
        committed, peers = self._committed, self._context.peers
        if committed.tracker.frozen is not None:
            return sorted(committed.links.keys() - self._answered - peers.unreachable.keys())
        unverified = (peer for peer in committed.link_digests if peer not in committed.unreported_links)
        is_lost = (peer for peer in unverified if peers.presence.get(peer) is Presence.RECOVERING)
        return is_lost if committed.is_in_force else ()

    @property
    def is_draft_awaited(self) -> bool:
        """Whether a copy is on its way that gives the channels which the replacement should prefer."""
        links, is_frozen = self._committed.links, self._committed.tracker.frozen is not None
        return is_frozen and any(peer in links and links[peer].own == UNKNOWN_END for peer in self._requests)

    def send_requests(self, now: float) -> float:
        """Return when to call again."""
        context, requests = self._context, {}
        for peer in self._iterate_asked():
            count, first_at, due_at = self._requests.get(peer, (0, now, now))
            if now >= first_at + context.options.peer_timeout_s and peer not in context.peers.unreachable:
                context.peers.mark_unresponsive(peer, now)
                continue
            if now >= due_at:
                count, due_at = count + 1, now + _RETRY_BACKOFF.get_delay_s(count + 1)
                request = CopyRequest(self._committed.header.state_epoch, self._find_own_end(peer))
                context.output.peer_messages.append((peer, request))
            requests[peer] = (count, first_at, due_at)
        self._requests = requests
        return min((due_at for _, _, due_at in requests.values()), default=inf)

    def build_draft(self) -> Draft | None:
        """Return None unless the member is frozen."""
        committed, recorded = self._committed, self._committed.tracker.recorded
        if (frozen := committed.tracker.frozen) is None:
            return None
        unanswered, unreachable = self._list_unanswered(), self._context.peers.unreachable
        if recorded is None:
            is_exact = frozen.is_certain and not committed.header.state_epoch
        else:
            is_latest = recorded.revision.identifier == frozen.lost_revision.identifier
            is_exact = is_latest and not recorded.omitted_pages
        return Draft(
            committed.draft_ends | (recorded.declarations if recorded else {}),
            {
                peer: link.peer.declaration
                for peer, link in committed.links.items()
                if link.peer != UNKNOWN_END
            },
            committed.header.values,
            tuple(unanswered),
            tuple(peer for peer in unanswered if peer not in unreachable),
            is_exact,
        )
