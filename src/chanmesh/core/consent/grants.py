"""What an operator grants each neighbour, and the difference between two revisions' grants.

Withdrawals, the guards of a write and the confirmation after a loss are all derived from `GrantDiff`.
"""

from collections.abc import Container, Hashable, Iterable, Mapping
from typing import Literal, NamedTuple, Protocol

from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.terms import get_terms
from chanmesh.wire.declaration import Declaration

GrantKind = Literal["shown", "standing", "accepted", "declared", "bound", "superseded"]
"""The first four follow from the own end of a link alone.

`shown`: the neighbour sees the cell's channel.
`standing`: `shared_with` lists the neighbour.
`accepted`: an entry of the section `accepted`.
`declared`: an own constraint, which consents to any constraint of the neighbour with the same terms.
`bound`: a constraint of the neighbour binds on its declared terms, through any of the three kinds above.
`superseded`: a constraint of the neighbour binds on the earlier terms that were accepted.
"""
GrantKey = tuple[str, str, str]
"""(peer, cell, name). The name is "" for standing consent."""


class Grant(NamedTuple):
    peer: str
    cell: str
    """The own cell."""
    kind: GrantKind
    name: str = ""
    """The constraint's name at its declarer. Empty for `shown` and `standing`."""
    terms: Hashable = None

    @property
    def key(self) -> GrantKey:
        return self.peer, self.cell, self.name


class _End(Protocol):
    @property
    def declaration(self) -> Declaration: ...


class LinkEnds(Protocol):
    """The part of a link that consent depends on."""

    @property
    def peer(self) -> _End: ...


def collect_grants(peer: str, own: Declaration | None, other: Declaration | None) -> set[Grant]:
    """Return the grants of the end `own` to `peer`. `other` is the end of `peer`, if it is known."""
    if own is None or not own.cells:
        return set()
    grants = {Grant(peer, cell, "shown") for cell in own.cells}
    grants.update(Grant(peer, cell, "standing") for cell in set(own.cells).difference(own.restricted))
    grants.update(
        Grant(peer, each.cells[0], "accepted", name, get_terms(each)) for name, each in own.accepted
    )
    grants.update(
        Grant(peer, each.cells[0], "declared", name, get_terms(each)) for name, each in own.constraints
    )
    if other is not None and other.constraints:
        declared = dict(other.constraints)
        for each in bind_constraints(own, other):
            if not each.is_own:
                kind: GrantKind = "bound" if each.constraint == declared[each.name] else "superseded"
                grants.add(Grant(peer, each.own_cell, kind, each.name, get_terms(each.constraint)))
    return grants


def select_grants(grants: Iterable[Grant], *kinds: GrantKind) -> list[Grant]:
    """Return the `grants` of `kinds`, sorted by peer, cell and name."""
    return sorted((grant for grant in grants if grant.kind in kinds), key=lambda each: (each.key, each.kind))


class GrantDiff(NamedTuple):
    added: set[Grant]
    dropped: set[Grant]
    kept: set[Grant]
    """The unchanged grants to the neighbours whose declarations differ."""

    def reverse(self) -> "GrantDiff":
        return GrantDiff(self.dropped, self.added, self.kept)

    def _omit_rebound(self, grants: list[Grant]) -> list[Grant]:
        """Consent to the declared terms replaces that to the earlier ones, and withdraws nothing."""
        rebound = {(grant.peer, grant.name) for grant in self.added if grant.kind == "bound"}
        return [grant for grant in grants if (grant.peer, grant.name) not in rebound]

    def list_unbound(self) -> list[Grant]:
        """Return the neighbours' constraints that stop binding, or that bind on other terms instead."""
        return self._omit_rebound(select_grants(self.dropped, "bound", "superseded"))

    def list_dropped_entries(self) -> list[Grant]:
        """Return the dropped standing consent and acceptances, whether or not a constraint needs them."""
        return self._omit_rebound(select_grants(self.dropped, "standing", "accepted"))

    def list_dropped_mirrors(self) -> list[Grant]:
        """Return the dropped own constraints that would be the only consent to a neighbour's equal terms."""
        remaining = {(each.peer, each.terms) for each in self.added | self.kept if each.kind == "declared"}
        standing = {each for grants in self for each in grants if each.kind == "standing"}
        return [
            grant
            for grant in select_grants(self.dropped, "declared")
            if (grant.peer, grant.terms) not in remaining
            and Grant(grant.peer, grant.cell, "standing") not in standing
        ]

    def list_withdrawals(self) -> list[Grant]:
        """Return the withdrawn standing, accepted and mirrored consent, with one grant for each key."""
        withdrawals = {grant.key: grant for grant in self.list_dropped_entries()}
        for grant in self.list_unbound():
            if (grant.peer, grant.cell, "") not in withdrawals:
                withdrawals.setdefault(grant.key, grant)
        return [withdrawals[key] for key in sorted(withdrawals)]


def diff_ends(
    ends: Iterable[tuple[str, Declaration | None, Declaration | None, Declaration | None]],
) -> GrantDiff:
    """Each item of `ends` is (peer, the old own end, the new own end, the end of the peer)."""
    old: set[Grant] = set()
    new: set[Grant] = set()
    for peer, old_end, new_end, other in ends:
        old |= collect_grants(peer, old_end, other)
        new |= collect_grants(peer, new_end, other)
    return GrantDiff(new - old, old - new, old & new)


def diff_indexes(old: DeclarationIndex, new: DeclarationIndex, links: Mapping[str, LinkEnds]) -> GrantDiff:
    """The cost is that of the declarations that differ."""
    return diff_ends(
        (
            peer,
            old.get_declaration(peer),
            new.get_declaration(peer),
            links[peer].peer.declaration if peer in links else None,
        )
        for peer in new.find_changed_peers(old)
    )


def diff_draft(
    ends: Mapping[str, Declaration], peer_ends: Mapping[str, Declaration], new: DeclarationIndex
) -> GrantDiff:
    """Compare `new` with the own `ends` of a revision whose document is lost."""
    return diff_ends(
        (peer, ends.get(peer), new.declarations.get(peer), peer_ends.get(peer))
        for peer in {**ends, **new.declarations}
    )


def has_withdrawn_grant(
    peer: str,
    link: LinkEnds | None,
    older: DeclarationIndex,
    in_force: DeclarationIndex,
    saved: DeclarationIndex,
    ignored_kinds: Container[GrantKind] = ("declared",),
) -> bool:
    """Return whether `older` shows or consents to something that neither `in_force` nor `saved` does."""
    end, others = older.get_declaration(peer), [each.get_declaration(peer) for each in (in_force, saved)]
    if end in others:
        return False
    other = link.peer.declaration if link else None
    grants = collect_grants(peer, end, other).difference(
        *(collect_grants(peer, each, other) for each in others)
    )
    return any(grant.kind not in ignored_kinds for grant in grants)
