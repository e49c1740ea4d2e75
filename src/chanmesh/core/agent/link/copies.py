"""Exchanges the ends of a link without an attempt, which a frozen member cannot join.

A frozen member asks every neighbour, for its draft. Every member asks a neighbour without a state for the end
in its record. Both messages have the sender's end in force, so both ends then hold the same unverified link,
and the leader verifies it by their digests. A copy never makes a link verified, and never edits a document.
"""

from collections.abc import Callable
from math import inf

from msgspec.structs import replace

from chanmesh.backoff import Backoff
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import satisfies_link
from chanmesh.core.agent.link.sealing import build_checked_end
from chanmesh.core.agent.link.state import UNKNOWN_END, LinkEnd, LinkState, map_values
from chanmesh.core.agent.peers import RecordedEnd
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
        self.newly_recorded: list[str] = []
        """The peers with a new entry in `PeerDirectory.recorded_ends`, until the caller takes them."""

    def discard_answers(self) -> None:
        self._answered, self._requests = set(), {}

    def _find_own_end(self, peer: str) -> End | None:
        end = self._committed.find_own_end(peer) if peer in self._committed.links else None
        return None if end is None else (end.declaration, end.values)

    @property
    def _record_stamp(self) -> bytes:
        return b"" if self._committed.tracker.recorded is None else self._committed.header.stamp

    def _build_reply(self, peer: str) -> CopyReply:
        epoch, link = self._committed.header.applied_epoch, self._committed.links.get(peer)
        reply = CopyReply(epoch, self._find_own_end(peer), record_stamp=self._record_stamp)
        if link is None or link.peer == UNKNOWN_END:
            return reply
        copy = (link.peer.declaration, link.peer.values)
        return replace(reply, receiver_end=copy, stamp=link.peer_stamp, written_epoch=link.peer_epoch)

    def receive_message(self, peer: str, message: CopyMessage) -> None:
        header = self._committed.header
        if isinstance(message, CopyRequest) and message.epoch > header.applied_epoch:
            self._request_sync()  # The sender repeats its request.
            return
        if isinstance(message, CopyReply) and message.epoch < header.state_epoch:
            return  # The sender has yet to apply the own end in force.
        end = message.sender_end and build_checked_end(*message.sender_end, self._context.operator)
        if end is not None:
            self._store_peer_end(peer, end)
        if is_recovering := self._is_recovering(peer):
            self._store_recorded_end(peer, end, message.record_stamp)
        if isinstance(message, CopyRequest):
            self._context.output.peer_messages.append((peer, self._build_reply(peer)))
        elif peer in self._requests and peer not in self._answered:
            self._update_draft(peer, message)
            if message.receiver_end is not None or not is_recovering:
                self._answered.add(peer)

    def _is_recovering(self, peer: str) -> bool:
        return self._context.peers.presence.get(peer) is Presence.RECOVERING and peer in self._committed.links

    def _store_recorded_end(self, peer: str, end: LinkEnd | None, stamp: bytes) -> None:
        ends, recorded = self._context.peers.recorded_ends, RecordedEnd(stamp, end) if end and stamp else None
        if recorded is not None and recorded != ends.get(peer):
            self.newly_recorded.append(peer)
        ends[peer] = recorded

    def _store_peer_end(self, peer: str, end: LinkEnd) -> None:
        committed, link = self._committed, self._committed.links.get(peer)
        if link is None or link.state is not LinkState.UNVERIFIED:
            return
        if end != link.peer and satisfies_link(committed.find_own_end(peer) or UNKNOWN_END, end):
            committed.set_link(peer, replace(link, peer=end))
            # The log verifies the link by the reported digest, which a replay after a crash needs too.
            self._context.transaction.require_sync(delays_report=True)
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

    def _list_asked(self) -> list[str]:
        committed, peers = self._committed, self._context.peers
        recovering = set(filter(self._is_recovering, peers.recovering))
        asked = recovering - peers.recorded_ends.keys()
        if committed.tracker.frozen is not None:
            asked |= committed.links.keys() - self._answered - peers.unreachable.keys()
        elif committed.is_in_force:
            asked |= recovering.intersection(committed.link_digests) - committed.unreported_links
        return sorted(asked)

    @property
    def is_draft_awaited(self) -> bool:
        """Whether a copy is on its way that gives the channels which the replacement should prefer."""
        links, unreachable = self._committed.links, self._context.peers.unreachable
        return self._committed.tracker.frozen is not None and any(
            peer in links and links[peer].own == UNKNOWN_END and peer not in unreachable
            for peer in self._requests
        )

    def send_requests(self, now: float) -> float:
        """Return when to call again."""
        context, requests = self._context, {}
        if not (self._requests or context.peers.recovering) and self._committed.tracker.frozen is None:
            return inf
        for peer in self._list_asked():
            count, first_at, due_at = self._requests.get(peer, (0, now, now))
            if now >= first_at + context.options.peer_timeout_s and peer not in context.peers.unreachable:
                context.peers.mark_unresponsive(peer, now)
                continue
            if now >= due_at:
                count, due_at = count + 1, now + _RETRY_BACKOFF.get_delay_s(count + 1)
                state_epoch = self._committed.header.state_epoch
                request = CopyRequest(state_epoch, self._find_own_end(peer), self._record_stamp)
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
            is_exact = frozen.is_certain and not (committed.header.state_epoch or frozen.lost_revision.number)
        else:
            is_latest = recorded.revision.identifier == frozen.lost_revision.identifier
            is_exact = is_latest and not (recorded.omitted_pages or recorded.revision.variant)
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
            is_exact and not frozen.has_pending_save,
        )
