"""Verifies an agent's candidate link by link, and turns it into a vote.

A vote lists each link whose own end changes, with every way in which the link can commit: alone, if the new
end fits the other's committed end, and jointly, if it fits the other's tentative end.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from chanmesh.core.agent.attempt.overlay import LinkOverlay, TentativeLink
from chanmesh.core.agent.band_plan_moves import build_plan_check, is_plan_check_due
from chanmesh.core.agent.link.guard import iterate_conflicts, satisfies_document, satisfies_link
from chanmesh.core.agent.link.sealing import seal_link_update
from chanmesh.core.agent.link.state import (
    UNKNOWN_END,
    Link,
    LinkEnd,
    build_end,
    compute_link_digest,
    has_same_effect,
    map_values,
)
from chanmesh.core.agent.storage.rows import Candidate, LinkChange
from chanmesh.wire.control import (
    UNSEALED_UPDATE,
    LinkVote,
    Revision,
    SealedRecord,
    SkipReason,
    StateSummary,
    Vote,
)
from chanmesh.wire.peer import DIGEST_MODULUS, AttemptKind


def _removes_only_constraints(old: LinkEnd, new: LinkEnd) -> bool:
    """Return whether `new` is `old` without some own constraints or consent, or in another mode.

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
        and (any(kept != entries for kept, entries in sections) or before.observed != after.observed)
        and map_values(new).items() <= map_values(old).items()
        and (old_standing - new_standing).isdisjoint(terms.cells[0] for _, terms in after.accepted)
        and not after.is_suspended
    )


class VoteBuilder:
    def __init__(self, overlay: LinkOverlay) -> None:
        self._context = overlay.context
        self._attempt = overlay.attempt
        self._overlay = overlay
        self.unchecked: dict[str, None] = {}
        self._changes: dict[str, LinkChange] = {}
        self._link_votes: dict[str, LinkVote] = {}
        """The link votes that were built for the present `_changes`, by peer."""
        self._skipped: dict[str, SkipReason] = {}
        self._record_stamps: dict[str, bytes] = {}
        """The peer's record stamp, for each unverified link whose new end fits the peer's recorded end."""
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
        peers = self._context.peers
        return tuple(
            peer
            for peer, reason in self._skipped.items()
            if reason is SkipReason.NONE or (reason is SkipReason.ABSENT and not peers.is_absent(peer))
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

    def list_violated_peers(self, values: Mapping[str, int]) -> list[str]:
        """Return the peers whose links `values` violates. The links that pass are not checked again."""
        links, violated = self._overlay.links, []
        while not self.check_candidate(values) and self.unchecked:
            peer, _ = self.unchecked.popitem()
            if (end := links[peer].end) is None or satisfies_link(build_end(links[peer].own, values), end):
                self.unchecked[peer] = None
                break  # A new restriction has invalidated `values`, and a rebase follows.
            violated.append(peer)
        self.unchecked.update(dict.fromkeys(violated))
        return violated

    def _check_link(self, peer: str, link: TentativeLink, values: Mapping[str, int]) -> bool:
        own, base, end = build_end(link.own, values), link.base, link.end
        if end is not None and not satisfies_link(own, end):
            if self._attempt.kind is not AttemptKind.RELAXED or peer not in self._overlay.fixed:
                return False
            self._skipped[peer], self.is_revised = SkipReason.NONE, True  # No reason allows this skip.
            return True
        self._skipped.pop(peer, None)
        old_stamp = self._record_stamps.pop(peer, None)
        change: LinkChange | None
        if not (link.is_full or link.is_verified):
            change = self._skip_link(peer, own, base, end)
        elif end is not None and link.is_full:
            change = LinkChange(own, end, needs_peer=True)
        elif end is None or base is None or own == base.own:
            change = None
        elif end == base.peer:
            change = LinkChange(own)
        else:
            change = LinkChange(own, end, not satisfies_link(own, base.peer))
        if change != self._changes.pop(peer, None) or old_stamp != self._record_stamps.get(peer):
            self._link_votes.pop(peer, None)
            self.is_revised = True
        if change is not None:
            self._changes[peer] = change
        return True

    def _is_removal(self, peer: str, base: Link, own: LinkEnd) -> bool:
        """Return whether `own` fits every end of `peer` that the own end in force fits.

        The cut-over enforces constraints, so it must fit the end in force of `peer`. If that member has
        lost its state and its record, only the own copy is left of it. Any channel would fit `UNKNOWN_END`.
        """
        if base.own == UNKNOWN_END:
            return not own.values
        unobserved = set(own.declaration.cells).difference(own.declaration.observed)
        if not unobserved.isdisjoint(base.own.declaration.observed) and not (
            self._context.peers.lacks_record(peer)
            and base.peer != UNKNOWN_END
            and satisfies_link(own, base.peer)
        ):
            return False
        return _removes_only_constraints(base.own, own)

    def _skip_link(
        self, peer: str, own: LinkEnd, base: Link | None, end: LinkEnd | None
    ) -> LinkChange | None:
        """Return the change of a link that cannot be verified, and note what that requires of `peer`."""
        committed = self._context.committed
        is_named = committed.is_named(peer)
        if base is not None and base.is_assumed and (is_named or not own.values):
            return LinkChange(own)  # As for a missing link, the write conflicts with the link's creation.
        if base is None:
            if own.values and not is_named:
                is_postponed = self._overlay.is_link_postponed(peer)
                self._skipped[peer] = SkipReason.UNNAMED if is_postponed else SkipReason.ABSENT
            return LinkChange(own) if is_named or own.values else None
        is_kept = has_same_effect(own.declaration, base.own.declaration) and own.values == base.own.values
        if not (self._is_removal(peer, base, own) or is_kept):
            if end == base.peer and (stamp := self._context.peers.find_record_stamp(peer, base)):
                self._record_stamps[peer] = stamp
            else:
                self._skipped[peer] = SkipReason.ABSENT
        return None if own == base.own else LinkChange(own)

    def _build_link_vote(self, peer: str, change: LinkChange) -> LinkVote:
        link, operator = self._overlay.links[peer], self._context.operator
        if peer in self._record_stamps:
            return LinkVote(sealed=UNSEALED_UPDATE, record_stamp=self._record_stamps[peer])
        digest, sealed = b"", None
        if change.peer is not None:
            digest = compute_link_digest(operator, peer, change.own, change.peer, self._attempt.tag)
        if not change.needs_peer and link.is_verified and link.base is not None:
            sealed = b""
            if self._attempt.kind is not AttemptKind.WHAT_IF:
                sealed = seal_link_update(link.base, change.own, operator, self._attempt.tag)
        elif change.peer is None and link.base is not None and self._is_removal(peer, link.base, change.own):
            sealed = UNSEALED_UPDATE
        return LinkVote(digest, sealed, self._skipped.get(peer, SkipReason.NONE))

    def cast_vote(self, revision: Revision, waiting_for: tuple[str, ...]) -> Vote:
        """Return the checked candidate's vote. One that can commit is stored, and waits for that write."""
        assert self._checked_values is not None
        context, header, values = self._context, self._context.committed.header, self._checked_values
        self.is_revised = False
        is_in_force = context.committed.is_in_force
        is_locking = not is_in_force or revision != header.in_force or values != header.values
        is_own_attempt = context.operator in self._attempt.initiators or not is_in_force
        is_locking |= is_own_attempt and is_plan_check_due(context.committed)
        # Otherwise the vote would show that the what-if adds or moves a private cell.
        is_locking |= is_own_attempt and self._attempt.kind is AttemptKind.WHAT_IF
        links, digest_sum = {}, 0
        for peer, change in self._changes.items():
            link_vote = self._link_votes.get(peer)
            if link_vote is None or not (link_vote.digest or link_vote.sealed):
                link_vote = self._link_votes[peer] = self._build_link_vote(peer, change)
            if change.needs_peer and self._attempt.is_global:
                digest_sum += int.from_bytes(link_vote.digest) * (1 if context.operator < peer else -1)
            else:
                links[peer] = link_vote
        number = context.counters["vote_count"] = context.vote_count = context.vote_count + 1
        digest = (digest_sum % DIGEST_MODULUS).to_bytes(16) if digest_sum else b""
        vote = Vote(0, 0, self._attempt, number, b"", revision, links, digest, None, waiting_for)
        if not vote.can_commit:  # It is not stored, so its id is no stamp.
            vote_id = context.random_bytes(16)
            summary = StateSummary(revision, vote_id, SealedRecord(b""), None) if is_locking else None
            return replace(vote, vote_id=vote_id, summary=summary)
        stamp, index = context.stamps.issue(), self._overlay.index
        summary = context.committed.summarize_vote(stamp, revision, index, values) if is_locking else None
        plan_check = build_plan_check(context.committed, values, is_own_attempt)
        candidate = Candidate(revision, dict(values) if is_locking else None, dict(self._changes), plan_check)
        context.committed.add_candidate(stamp, candidate)
        return replace(vote, vote_id=stamp, summary=summary, conflicts=self._count_conflicts(links))

    def _count_conflicts(self, peers: Iterable[str]) -> dict[str, tuple[int, int]]:
        """Return `Vote.conflicts`."""
        counts = {}
        for peer in peers:
            if (change := self._changes[peer]).own.declaration.observed:
                base = self._overlay.links[peer].base
                ends = (None if base is None or change.needs_peer else base.peer, change.peer)
                alone, joint = (
                    0 if end is None else len(list(iterate_conflicts(change.own, end))) for end in ends
                )
                if alone or joint:
                    counts[peer] = (alone, joint)
        return counts
