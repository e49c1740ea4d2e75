"""Verifies an agent's candidate link by link, and turns it into a vote.

A vote lists each link whose own end changes, with every way in which the link can commit: alone, if the new
end fits the other's committed end, and jointly, if it fits the other's tentative end.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from chanmesh.core.agent.attempt.overlay import LinkOverlay, TentativeLink
from chanmesh.core.agent.band_plan_moves import build_plan_check, is_plan_check_due
from chanmesh.core.agent.link.binding import renews_void_consent
from chanmesh.core.agent.link.fingerprint import derive_recovery_key
from chanmesh.core.agent.link.guard import satisfies_document, satisfies_link
from chanmesh.core.agent.link.sealing import UNSEALED_UPDATE, seal_link_update, seal_recovery_key
from chanmesh.core.agent.link.state import (
    UNKNOWN_END,
    Link,
    LinkEnd,
    build_end,
    compute_link_digest,
    map_values,
)
from chanmesh.core.agent.storage.rows import Candidate, LinkChange
from chanmesh.wire.control import LinkVote, Presence, Revision, SkipReason, Vote
from chanmesh.wire.peer import DIGEST_MODULUS, AttemptKind


def _removes_only_constraints(old: LinkEnd, new: LinkEnd) -> bool:
    """Return whether `new` is `old` without some own constraints or consent, and without their cells.

    Accepted terms bind in place of later ones once standing consent ends, so that removal keeps none.
    """
    before, after = old.declaration, new.declaration
    old_standing, new_standing = (set(each.cells) - set(each.restricted) for each in (before, after))
    sections: list[tuple[set[object], set[object]]] = [
        (set(after.constraints), set(before.constraints)),
        (set(after.accepted), set(before.accepted)),
        (set(new_standing), set(old_standing)),
    ]
    return (
        all(kept <= entries for kept, entries in sections)
        and any(kept != entries for kept, entries in sections)
        and map_values(new).items() <= map_values(old).items()
        and (old_standing - new_standing).isdisjoint(terms.cells[0] for _, terms in after.accepted)
        and not after.is_suspended
        and not renews_void_consent(before, after)
    )


class VoteBuilder:
    def __init__(self, overlay: LinkOverlay) -> None:
        self._context = overlay.context
        self._attempt = overlay.attempt
        self._overlay = overlay
        self.unchecked: dict[str, None] = {}
        self._changes: dict[str, LinkChange] = {}
        self._link_votes: dict[str, LinkVote] = {}
        """Those that were built for the present `_changes`."""
        self._key = b""
        """The recovery key that `_link_votes` have sealed."""
        self._skipped: dict[str, SkipReason] = {}
        self._checked_values: Mapping[str, int] | None = None
        self.is_revised = True
        """The checked state differs from that of the last vote."""

    def invalidate_vote(self, peers: dict[str, None]) -> None:
        """An epoch has changed the own state, or the committed links to `peers`."""
        self.is_revised, self._checked_values = True, None
        for peer in peers:
            self._link_votes.pop(peer, None)

    @property
    def has_joint_link(self) -> bool:
        """Whether another agent's vote may need this agent's."""
        return any(change.peer is not None for change in self._changes.values())

    def has_work(self, values: Mapping[str, int]) -> bool:
        """Return whether anything may have changed since the last vote."""
        return self.is_revised or bool(self.unchecked) or values is not self._checked_values

    def needs_peer(self, peer: str) -> bool:
        return peer in self._changes and self._changes[peer].needs_peer

    def list_blockers(self) -> tuple[str, ...]:
        """Return the operators in force whose links need their votes, and that cannot take part."""
        if self._attempt.is_global and not self._context.committed.is_in_force:
            return ()  # The members are held, so none is in force.
        peers = self._context.peers
        return tuple(
            peer
            for peer, reason in self._skipped.items()
            if reason is SkipReason.NONE
            or not (peers.is_absent(peer) if reason is SkipReason.ABSENT else peers.is_stateless(peer))
        )

    def check_candidate(self, values: Mapping[str, int]) -> bool:
        """Check what has changed since the last call. Return False if a rule or a known link is violated."""
        overlay = self._overlay
        if values is not self._checked_values:
            is_committed = values is self._context.committed.header.values
            if not is_committed and not satisfies_document(overlay.index.document, values):
                return False
            self.is_revised = self.is_revised or values != self._checked_values
            self._checked_values = values
        while self.unchecked:
            peer, _ = self.unchecked.popitem()
            if not self._check_link(peer, overlay.links[peer], values):
                self.unchecked[peer] = None
                return False
        return True

    def _check_link(self, peer: str, link: TentativeLink, values: Mapping[str, int]) -> bool:
        own, base, end = build_end(link.own, values), link.base, link.end
        if end is not None and not satisfies_link(own, end):
            if self._attempt.kind is not AttemptKind.RELAXED or peer not in self._overlay.fixed:
                return False
            self._skipped[peer], self.is_revised = SkipReason.NONE, True  # No reason allows this skip.
            return True
        self._skipped.pop(peer, None)
        change: LinkChange | None
        if not (link.is_full or link.is_verified):
            change = self._skip_link(peer, own, base)
        elif end is not None and link.is_full:
            change = LinkChange(own, end, needs_peer=True, recovery_key=link.handshake.recovery_key)
        elif end is None or base is None or own == base.own:
            change = None
        elif end == base.peer:
            change = LinkChange(own)
        else:
            change = LinkChange(own, end, not satisfies_link(own, base.peer))
        if change != self._changes.pop(peer, None):
            self._link_votes.pop(peer, None)
            self.is_revised = True
        if change is not None:
            self._changes[peer] = change
        return True

    def _skip_link(self, peer: str, own: LinkEnd, base: Link | None) -> LinkChange | None:
        """Return the change of a link that cannot be verified, and note what that requires of `peer`."""
        committed = self._context.committed
        if base is not None and base.is_assumed and (peer in committed.index.declarations or not own.values):
            return LinkChange(own)  # As for a missing link, the write conflicts with the link's creation.
        if base is None:
            # With a fingerprint, the registry has listed the links of a lost state, so this one was missing.
            is_listed = committed.is_in_force or bool(committed.fingerprint)
            was_named = is_listed and peer in committed.index.declarations
            if own.declaration.cells and not was_named:
                may_be_lost = committed.is_in_force and self._context.peers.is_unrecorded(peer)
                self._skipped[peer] = SkipReason.UNRECORDED if may_be_lost else SkipReason.ABSENT
            return LinkChange(own) if was_named or own.declaration.cells else None
        if self._is_removal(peer, own, base):
            return LinkChange(own)
        # Neither the nonce, which a new disk replaces, nor a refusal affects what binds.
        kept = replace(base.own.declaration, nonce=own.declaration.nonce, declined=own.declaration.declined)
        is_renewal = renews_void_consent(base.own.declaration, own.declaration)
        if base.own == UNKNOWN_END or own != LinkEnd(kept, base.own.values) or is_renewal:
            self._skipped[peer] = SkipReason.UNVERIFIED
        return None if own == base.own else LinkChange(own)

    def _is_removal(self, peer: str, own: LinkEnd, base: Link) -> bool:
        """Return whether `own` fits every end of the offline `peer` that the committed own end fits."""
        is_offline = self._context.peers.presence.get(peer) is Presence.OFFLINE
        return is_offline and self._context.committed.is_in_force and _removes_only_constraints(base.own, own)

    def _build_link_vote(self, peer: str, change: LinkChange) -> LinkVote:
        link, operator = self._overlay.links[peer], self._context.operator
        digest, sealed = b"", None
        if change.peer is not None:
            digest = compute_link_digest(operator, peer, change.own, change.peer, self._attempt.tag)
        if not change.needs_peer and link.is_verified and link.base is not None:
            sealed, key = b"", self._overlay.get_recovery_key(link) and self._key
            if self._attempt.kind is not AttemptKind.WHAT_IF:
                sealed = seal_link_update(link.base, change.own, operator, key, self._attempt.tag)
        elif (
            change.peer is None
            and link.base is not None
            and _removes_only_constraints(link.base.own, change.own)
        ):
            sealed = UNSEALED_UPDATE
        return LinkVote(digest, sealed, self._skipped.get(peer, SkipReason.NONE))

    def _seal_recovery_keys(self, key: bytes, is_replaced: bool) -> dict[str, bytes]:
        """Seal `key` for the neighbours that lack it, and get it from no full handshake."""
        context, overlay, links = self._context, self._overlay, self._context.committed.links
        return {
            peer: seal_recovery_key(link, context.operator, key)
            for peer in (links if is_replaced else self._changes)
            if (link := links.get(peer)) is not None
            and (is_replaced or (self._changes[peer].peer is not None and not link.own.values))
            and peer in overlay.index.declarations
            and UNKNOWN_END not in (link.own, link.peer)
            and not (self.needs_peer(peer) and overlay.links[peer].is_full)
        }

    def cast_vote(self, revision: Revision, waiting_for: tuple[str, ...]) -> Vote:
        """Return the checked candidate's vote. One that can commit is stored, and waits for that write."""
        assert self._checked_values is not None
        context, header, values = self._context, self._context.committed.header, self._checked_values
        self.is_revised = False
        is_in_force = context.committed.is_in_force
        is_locking = not is_in_force or revision != header.in_force or values != header.values
        is_own_attempt = context.operator in self._attempt.initiators or not is_in_force
        is_locking |= is_own_attempt and is_plan_check_due(context.committed)
        key = context.committed.get_recovery_key(self._overlay.index)
        if not is_locking:  # The registry keeps its fingerprint, so the neighbours must keep that key.
            key = derive_recovery_key(header.secret, header.shared_generation)
        if key != self._key:
            self._key, self._link_votes = key, {}
        links, digest_sum = {}, 0
        for peer, change in self._changes.items():
            link_vote = self._link_votes.get(peer)
            if link_vote is None or not (link_vote.digest or link_vote.sealed):
                link_vote = self._link_votes[peer] = self._build_link_vote(peer, change)
            if change.needs_peer and self._attempt.is_global:
                digest_sum += int.from_bytes(link_vote.digest) * (1 if context.operator < peer else -1)
            else:
                links[peer] = link_vote
        arguments = (revision, self._overlay.index, values, key, not is_in_force)
        summary = context.committed.build_summary(*arguments) if is_locking else None
        number = context.counters["vote_count"] = context.vote_count = context.vote_count + 1
        digest = (digest_sum % DIGEST_MODULUS).to_bytes(16) if digest_sum else b""
        vote_id = context.random_bytes(16)
        vote = Vote(0, 0, self._attempt, number, vote_id, revision, links, digest, summary, waiting_for)
        if vote.can_commit:
            generation = context.committed.get_key_generation(self._overlay.index)
            is_replaced = generation != header.shared_generation
            if is_locking and (recovery_keys := self._seal_recovery_keys(key, is_replaced)):
                vote = replace(vote, recovery_keys=recovery_keys)
            new_values = dict(values) if is_locking else None
            plan_check = build_plan_check(context.committed, values, is_own_attempt)
            candidate = Candidate(revision, new_values, dict(self._changes), generation, plan_check)
            context.committed.add_candidate(vote_id, candidate)
        return vote
