"""An agent's links in one attempt, as differences from its committed state.

A link has an entry only once the attempt has reached it, so the cost is what the attempt changed and not the
agent's degree. Each end sends its difference from the committed link. When an epoch changes that link, the
differences apply to the new one. Without a verified link the ends send everything: the link is then *full*.
"""

from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from itertools import filterfalse

from msgspec import Struct
from msgspec.msgpack import encode

from chanmesh.core.agent.attempt.pins import find_pins, may_get_pins
from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.guard import satisfies_document
from chanmesh.core.agent.link.state import UNKNOWN_END, Link, LinkEnd, LinkState, build_end, map_values
from chanmesh.core.consent.binding import validate_declaration
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.core.consent.superseded import list_end_entries
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.declaration import Declaration
from chanmesh.wire.peer import AttemptId, AttemptKind, EndOrigin, LinkHandshake

NO_HANDSHAKE = LinkHandshake()
MAX_RELAYED_BYTES = 1 << 20
"""Changed declarations beyond this size go directly to online neighbours, and not through the registry."""


class TentativeLink(Struct, eq=False, gc=False):
    own: Declaration
    base: Link | None = None
    handshake: LinkHandshake = NO_HANDSHAKE
    """The peer's."""
    received_values: dict[str, int] | None = None
    declaration: Declaration | None = None
    """The peer's, or None if it is unknown or there is no link."""
    end: LinkEnd | None = None
    """The peer's, once its values are known too."""
    first_end: LinkEnd | None = None
    """The first value of `end`, from before the search could move the peer."""
    is_full: bool = False
    is_oversized: bool = False
    needs_reply: bool = False
    has_received_frame: bool = False
    is_restored: bool = False
    """`received_values` are from before a restart, until the first frame replaces them."""

    @property
    def is_verified(self) -> bool:
        return self.base is not None and self.base.state is LinkState.VERIFIED


class LinkOverlay:
    def __init__(self, context: AgentContext, attempt: AttemptId, index: DeclarationIndex) -> None:
        self.index = index
        self.values: Mapping[str, int] | None = None
        self.links: dict[str, TentativeLink] = {}
        self.awaited: dict[str, None] = {}
        """The links whose other end is needed and not known yet."""
        self.fixed: Collection[str] = ()
        """The peers that the running search has fixed. They get no frame, even if they have returned."""
        self.context = context
        self._committed = context.committed
        self.attempt = attempt
        self.timer_factor = context.options.get_timer_factor(attempt.is_large)
        self.is_cold = attempt.is_global
        """The value for `AttemptContext.is_cold`."""
        self.is_initiator = self._verifies_links = attempt.has_initiator(context.operator)
        self._postpones_links = False
        self.changed: dict[str, None] = {}
        """The peers at which either end of the link may have changed. The attempt empties it."""
        self.update_pins()

    def update_pins(self) -> None:
        proposed = ((peer, end) for peer, link in self.links.items() if (end := link.handshake.declaration))
        self.pins = find_pins(self.context, self.attempt, self.index, proposed)

    def open_changed_links(self, is_new_revision: bool = False) -> None:
        """Add the links that the initiator's document changes, and those that it has to verify."""
        committed, index, attempt = self._committed, self.index, self.attempt
        is_first_try = attempt.kind is AttemptKind.CHANGE and not (attempt.is_joint or attempt.retry_count)
        self._postpones_links = is_new_revision and is_first_try and committed.is_in_force
        if self.attempt.is_global or not committed.is_in_force:
            self.update_links(index.declarations | committed.links)
            return
        relayed_bytes, peers = 0, self.context.peers
        peers.watch_peers(changed := index.find_changed_peers(committed.index))
        suspended = committed.contradicting.intersection(changed) - index.declarations.keys()
        is_unbound = changed and all(peer in suspended or peers.is_absent(peer) for peer in changed)
        is_alone = committed.link_digests and len(self.attempt.initiators) == 1
        if is_unbound and is_alone and satisfies_document(index.document, committed.header.values):
            # Nothing moves, so the blocked repair of another link must not delay it.
            self.fixed = committed.link_digests.keys() - suspended
        for peer in changed:
            relayed_bytes += len(encode(index.get_declaration(peer)))
            self.open_link(peer).is_oversized = relayed_bytes > MAX_RELAYED_BYTES
        oversized = [peer for peer, link in self.links.items() if link.is_oversized]
        unverified = filterfalse(self.is_link_postponed, filter(self.is_reachable, committed.unverified))
        self.update_links([*oversized, *unverified])

    def is_link_postponed(self, peer: str) -> bool:
        """Return whether the change only shows cells to a new neighbour, and leaves their link to a repair.

        It then needs no answer from `peer`, whose address and connection take several round trips.
        """
        committed, link = self._committed, self.links.get(peer)
        if not self._postpones_links or peer in committed.links or (link and link.has_received_frame):
            return False
        own = self.index.get_declaration(peer)
        is_new = committed.tracker.is_certain and peer not in committed.header.in_force.deferred
        has_terms = own.constraints or own.accepted or own.declined
        return is_new and not has_terms and self.is_reachable(peer)

    def open_unverified_links(self) -> None:
        """Draw in the reachable ends of the unverified links, which would otherwise pin the own cells."""
        if not self._verifies_links:
            self._verifies_links = True
            unverified = self._committed.link_digests
            self.update_links(peer for peer in unverified if peer in self.links or self.is_reachable(peer))

    def reset_links(self, detached: frozenset[str]) -> None:
        """Forget what the `detached` and the fixed peers have sent, for a new search."""
        peers, self.fixed = sorted(detached.union(self.fixed)), ()
        self.update_links([peer for peer in peers if self.links.pop(peer, None) is not None])

    def open_link(self, peer: str) -> TentativeLink:
        if peer not in self.links:
            self.update_links((peer,))
        return self.links[peer]

    def collect_peer_values(self) -> dict[str, dict[str, int]]:
        """Return the moves that peers have sent as differences from a committed link."""
        links = self.links.items()
        return {
            peer: link.received_values for peer, link in links if link.received_values and not link.is_full
        }

    def restore_peer_values(self, peer_values: Mapping[str, dict[str, int]]) -> None:
        for peer, values in peer_values.items():
            if peer in self._committed.links and (link := self.open_link(peer)).is_verified:
                link.received_values, link.is_restored = values, True
                self._resolve_end(peer, link)

    def request_reply(self, peer: str) -> None:
        """Wait for the end of `peer`, although a committed one is known."""
        self.open_link(peer).needs_reply = True
        self.update_links((peer,))

    def update_links(self, peers: Iterable[str]) -> None:
        """Add or refresh the entries of `peers` from the document, the committed state and the directory."""
        for peer in peers:
            own = self.index.get_declaration(peer)
            link = self.links[peer] = self.links.get(peer) or TentativeLink(own)
            link.own, link.base = own, self._committed.links.get(peer)
            is_reachable = link.has_received_frame or self.is_reachable(peer)
            link.is_full = is_reachable and (link.is_full or self._needs_full_link(peer, link))
            self._resolve_end(peer, link)

    def is_reachable(self, peer: str) -> bool:
        return peer not in self.fixed and self.context.peers.is_reachable(peer, self.attempt)

    def _needs_full_link(self, peer: str, link: TentativeLink) -> bool:
        if link.is_verified:
            return self.attempt.is_global or link.is_oversized
        if link.handshake.declaration is not None or link.received_values:
            return True
        if link.base is None:
            return self.is_initiator and bool(link.own.cells) and not self.is_link_postponed(peer)
        return self._verifies_links

    def _resolve_end(self, peer: str, link: TentativeLink) -> None:
        handshake, base, values = link.handshake, link.base, link.received_values
        link.declaration = link.end = None
        if link.is_full:
            link.declaration = handshake.declaration if handshake.is_full else None
        elif base is not None:
            link.declaration = handshake.declaration or base.peer.declaration
            if values or handshake.declaration is not None:
                values = map_values(base.peer) | (values or {})
            else:
                link.end = base.peer
        if link.end is None and link.declaration is not None and values is not None:
            with suppress(KeyError):  # Only one end has applied an epoch that changed this link.
                link.end = build_end(link.declaration, values)
        link.first_end = link.first_end or link.end
        self.changed[peer] = None
        is_unknown = link.end is None and (link.is_full or base is not None)
        if is_unknown or (link.needs_reply and not link.has_received_frame):
            self.awaited[peer] = None
        else:
            self.awaited.pop(peer, None)

    def receive_end(self, peer: str, handshake: LinkHandshake | None, values: dict[str, int] | None) -> None:
        link = self.open_link(peer)
        is_first, link.has_received_frame = not link.has_received_frame, True
        if link.is_restored:
            link.is_restored, link.received_values = False, None
        if handshake is not None:
            if handshake.declaration is not None:
                validate_declaration(handshake.declaration, self.context.operator)
            elif handshake.is_full:
                raise PeerProtocolError(f"{peer!r} sent a full handshake without a declaration")
            link.handshake, link.received_values = handshake, None
            if may_get_pins(self.context, self.attempt, self.index, [peer]):
                self.update_pins()
        if values is not None:
            link.received_values = values
        if is_first or handshake is not None or values is not None:
            link.is_full = link.is_full or link.handshake.is_full or self._needs_full_link(peer, link)
            self._resolve_end(peer, link)

    def _build_origin(self, base: Link | None) -> EndOrigin | None:
        """Return what a peer with an old or lost store needs of its end. No such peer joins a cold solve."""
        if base is None or base.peer == UNKNOWN_END or (self.attempt.is_large and not base.state):
            return None
        return EndOrigin(base.peer_stamp, base.peer_epoch, list_end_entries(base.peer.declaration))

    def build_handshake(self, peer: str, link: TentativeLink) -> LinkHandshake:
        if link.is_full:
            return LinkHandshake(link.own, True, False, self._build_origin(link.base))
        is_changed = link.is_verified and link.base is not None and link.own != link.base.own.declaration
        return LinkHandshake(link.own if is_changed else None, False, link.needs_reply)

    def build_values(self, link: TentativeLink) -> dict[str, int] | None:
        """Return the own values that the other end cannot take from the committed link."""
        values, base = self.values, link.base
        if values is None:
            return None
        if link.is_full:
            return {cell: values[cell] for cell in link.own.cells}
        if base is None or not link.is_verified:
            return {}
        committed = map_values(base.own)
        return {cell: values[cell] for cell in link.own.cells if committed.get(cell) != values[cell]}

    def set_values(self, values: Mapping[str, int]) -> None:
        previous, self.values = self.values, values
        links, peers_by_cell = self.links, self.index.peers_by_cell
        if previous is None:
            previous = self._committed.header.values
            self.changed.update(dict.fromkeys(links))
        for cell, channel in values.items() if values is not previous else ():
            if previous.get(cell) != channel:
                for peer in peers_by_cell.get(cell, ()):
                    if peer in links:
                        self.changed[peer] = None
                    else:
                        self.update_links((peer,))

    def rebase_state(self, index: DeclarationIndex) -> None:
        """The own committed state has changed. `set_values` then supplies values for `index`."""
        previous, self.index, self.values = self.index, index, None
        self.update_pins()
        changed = [peer for peer in index.find_changed_peers(previous) if peer in self.links]
        self.update_links([*changed, *index.find_changed_peers(self._committed.index)])

    @property
    def has_handshakes(self) -> bool:
        """Whether every awaited peer has at least sent its declaration."""
        links = self.links
        return all(links[peer].has_received_frame and links[peer].declaration for peer in self.awaited)
