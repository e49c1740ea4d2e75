"""Regains the own ends of a lost state: as copies from the neighbours, or as a guess that is confirmed."""

from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.declarations import DeclarationIndex
from chanmesh.core.agent.link.fingerprint import compute_fingerprint, hash_declarations
from chanmesh.core.agent.link.state import UNKNOWN_END, LinkEnd, build_end, map_values
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.peer import CopyReply, CopyRequest

RETRY_INTERVAL_S = 0.5


def build_copy(context: AgentContext, peer: str) -> CopyReply:
    link, epoch = context.committed.links.get(peer), context.committed.header.applied_epoch
    if link is None or link.peer == UNKNOWN_END:
        return CopyReply(epoch)
    return CopyReply(epoch, link.peer.declaration, link.peer.values, link.recovery_key)


class LinkCopier:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self._answered: set[str] = set()
        self._asked_at: dict[str, float] = {}
        self._keys: dict[bytes, None] = {}
        self._guessed: object = None
        self._retry_at = -inf

    def receive_copy(self, peer: str, reply: CopyReply) -> bool:
        """Return whether `reply` is the first current one of `peer`."""
        committed, header = self._context.committed, self._context.committed.header
        link = committed.links.get(peer)
        # A neighbour that has not applied the epoch of the lost state holds an earlier end.
        if (
            link is None
            or peer in self._answered
            or committed.is_in_force
            or reply.epoch < header.state_epoch
        ):
            return False
        if reply.declaration is not None:
            if len(reply.values) != len(reply.declaration.cells):
                raise PeerProtocolError(f"the copy from {peer!r} has the wrong number of values")
            own = LinkEnd(reply.declaration, reply.values)
            committed.set_link(peer, replace(link, own=own))
            committed.set_preferred_values(map_values(own))
            self._keys[reply.recovery_key] = None
        self._answered.add(peer)
        return True

    def step(self, now: float) -> float:
        """Return when to step again while a reachable neighbour owes its copy, and otherwise `inf`."""
        context, peers, links = self._context, self._context.peers, self._context.committed.links
        awaited = sorted(links.keys() - self._answered - peers.unreachable.keys())
        asked_at, self._asked_at = self._asked_at, {peer: self._asked_at.get(peer, now) for peer in awaited}
        is_retry_due = now >= self._retry_at
        self._retry_at = now + RETRY_INTERVAL_S if is_retry_due else self._retry_at
        for peer in awaited:
            if now >= self._asked_at[peer] + context.options.peer_timeout_s:
                peers.mark_unresponsive(peer, now)
                del self._asked_at[peer]
            elif is_retry_due or peer not in asked_at:
                context.output.peer_messages.append((peer, CopyRequest(context.committed.header.state_epoch)))
        if awaited:
            return self._retry_at
        if self._guessed != (inputs := (context.revisions.saved, len(self._answered), len(links))):
            self._guessed = inputs
            for index in (context.committed.index, context.committed.get_index(context.revisions.saved)):
                self._confirm_guess(index)
        return inf

    def _confirm_guess(self, index: DeclarationIndex) -> None:
        """Take the unknown ends from `index`, if the fingerprint shows that they were those."""
        context, committed, links = self._context, self._context.committed, self._context.committed.links
        known = {peer: link.own for peer, link in links.items() if link.own != UNKNOWN_END}
        if len(known) == len(links):
            return
        # A member in force that has no link was not named.
        declarations = {
            peer: each
            for peer, each in index.declarations.items()
            if peer in links or context.peers.is_absent(peer)
        } | {peer: end.declaration for peer, end in known.items()}
        shared = {cell for each in declarations.values() for cell in each.cells}
        copied = {cell: channel for end in known.values() for cell, channel in map_values(end).items()}
        written = {
            name: cell.domain[0] if cell.current is None or len(cell.domain) == 1 else cell.current
            for name, cell in index.document.cells.items()
            if cell.domain
        }
        for key in (committed.recovery_key, *self._keys):
            declarations_hash = hash_declarations(key, declarations.items())
            for values in (written | committed.header.values | copied, written | copied):
                if compute_fingerprint(key, declarations_hash, shared, values) == committed.fingerprint:
                    for peer in sorted(links.keys() - known.keys()):
                        own = build_end(index.get_declaration(peer), values)
                        committed.set_link(peer, replace(links[peer], own=own))
                    committed.set_preferred_values({cell: values[cell] for cell in sorted(shared)})
                    return
