"""Regains the own ends of a lost state: as copies from the neighbours, or as a guess that is confirmed."""

from math import inf

from msgspec.structs import replace

from chanmesh.core.agent.context import AgentContext
from chanmesh.core.agent.link.fingerprint import compute_fingerprint, derive_recovery_key, hash_declarations
from chanmesh.core.agent.link.state import UNKNOWN_END, LinkEnd, build_end, map_values
from chanmesh.core.consent.binding import validate_declaration
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.errors import PeerProtocolError
from chanmesh.wire.peer import CopyReply, CopyRequest

RETRY_INTERVAL_S = 0.5
MAX_MISSED_GENERATION_COUNT = 4


def build_copy(context: AgentContext, peer: str) -> CopyReply:
    link, header = context.committed.links.get(peer), context.committed.header
    reply = CopyReply(
        header.applied_epoch, held_epoch=header.held_epoch, admitted_epoch=header.admitted_epoch
    )
    if link is None or link.peer == UNKNOWN_END:
        if not (context.committed.is_in_force and (link is None or link.is_assumed)):
            return reply
        unlinked_epoch = context.committed.unlinked_epochs.get_epoch(peer)
        return replace(reply, is_unlinked=True, unlinked_epoch=unlinked_epoch)
    held = context.committed.held_ends.get(peer)
    restored_epoch = header.restored_epoch if link.state and peer in header.restored_links else 0
    return replace(
        reply,
        declaration=link.peer.declaration,
        values=link.peer.values,
        recovery_key=link.recovery_key,
        sender_declaration=link.own.declaration,
        written_epoch=link.peer_epoch,
        verified_epoch=0 if link.peer_epoch else link.verified_epoch,
        gap_epoch=restored_epoch or (held.epoch if held else 0),
    )


class LinkCopier:
    def __init__(self, context: AgentContext) -> None:
        self._context = context
        self.replies: dict[str, CopyReply] = {}
        """The first current one of each neighbour."""
        self._request_counts: dict[str, int] = {}
        self._guessed: object = None
        self._retry_at = -inf

    def receive_copy(self, peer: str, reply: CopyReply) -> None:
        committed = self._context.committed
        link = committed.links.get(peer)
        # A neighbour that has not applied the epoch of the lost state holds an earlier end.
        if peer in self.replies or reply.epoch < committed.header.state_epoch:
            return
        if reply.sender_declaration is not None:
            validate_declaration(reply.sender_declaration, self._context.operator)
        if reply.declaration is not None:
            validate_declaration(reply.declaration, peer)
            if len(reply.values) != len(reply.declaration.cells):
                raise PeerProtocolError(f"the copy from {peer!r} has the wrong number of values")
            if link is not None and not committed.is_in_force:
                own = LinkEnd(reply.declaration, reply.values)
                committed.set_link(peer, replace(link, own=own))
                committed.set_preferred_values(map_values(own))
        # If that epoch has a verdict, the neighbour may be an old disk that followed a silent rollback.
        if reply.verified_epoch and not self._context.history.has_verdict(reply.verified_epoch):
            reply = replace(reply, written_epoch=reply.verified_epoch)
        self.replies[peer] = reply

    def request_copy(self, peer: str) -> None:
        request = CopyRequest(self._context.committed.header.state_epoch)
        self._context.output.peer_messages.append((peer, request))

    def step(self, now: float) -> float:
        """Return when to step again while a reachable neighbour owes its copy, and otherwise `inf`."""
        context, links = self._context, self._context.committed.links
        awaited = sorted(links.keys() - self.replies.keys() - context.peers.unreachable.keys())
        if awaited and now >= self._retry_at:
            self._retry_at = now + RETRY_INTERVAL_S
            self._request_counts = {peer: self._request_counts.get(peer, 0) + 1 for peer in awaited}
            for peer, count in self._request_counts.items():
                self.request_copy(peer)
                if count * RETRY_INTERVAL_S > context.options.peer_timeout_s:
                    context.peers.mark_unresponsive(peer, now)
        if awaited:
            return self._retry_at
        self._request_counts = {}
        indexes = (context.committed.index, context.committed.get_index(context.revisions.saved))
        unlinked = (peer for index in indexes for peer in index.declarations if peer not in links)
        absent = set(filter(context.peers.is_absent, unlinked))
        if self._guessed != (inputs := (context.revisions.saved, len(self.replies), len(links), absent)):
            self._guessed, context.committed.has_confirmed_ends = inputs, False
            for index in indexes:
                self._confirm_guess(index)
        return inf

    def _confirm_guess(self, index: DeclarationIndex) -> None:
        """Take the unknown ends from `index`, if the fingerprint shows that they were those."""
        context, committed, links = self._context, self._context.committed, self._context.committed.links
        known = {peer: link.own for peer, link in links.items() if link.own != UNKNOWN_END}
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
        # Losing the document in force has raised the generation, and the lost disk may have gone further.
        secret, generation = committed.header.secret, committed.header.key_generation
        generations = (0, *range(generation - 1, generation + MAX_MISSED_GENERATION_COUNT))
        own_keys = (derive_recovery_key(secret, each) for each in generations)
        for key in sorted({*own_keys, *(each.recovery_key for each in self.replies.values())}):
            declarations_hash = hash_declarations(key, declarations.items())
            for values in (written | committed.header.values | copied, written | copied):
                if compute_fingerprint(key, declarations_hash, shared, values) == committed.fingerprint:
                    for peer in sorted(links.keys() - known.keys()):
                        own = build_end(index.get_declaration(peer), values)
                        committed.set_link(peer, replace(links[peer], own=own))
                    committed.confirm_values({cell: values[cell] for cell in sorted(shared)})
                    return
