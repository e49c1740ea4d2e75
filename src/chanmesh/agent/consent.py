"""The neighbours' constraints on own cells, and the guards against losing or repeating consent."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Set
from operator import attrgetter
from typing import Literal, NamedTuple

from msgspec.structs import replace

from chanmesh.core.agent import Link
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.consent import ConsentChange, ConsentState, IncomingConstraint
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document, split_reference
from chanmesh.model.result import AgentStatus, ConsentRequest, UnboundCause
from chanmesh.model.rules import Constraint
from chanmesh.model.terms import have_same_terms, mirror_constraint
from chanmesh.wire.declaration import Declaration


class Grant(NamedTuple):
    """One consent in a document."""

    peer: str
    cell: str
    name: str = ""
    """The accepted or mirrored constraint, or "" for standing consent."""


def _find_bound_terms(own: Declaration, link: Link) -> dict[str, Constraint]:
    """Return the terms of the neighbour's constraints that `own` consents to, by name."""
    bound = bind_constraints(own, link.peer.declaration)
    return {entry.name: entry.constraint for entry in bound if not entry.is_own}


def _get_request_state(document: Document, cell: str) -> Literal["waiting", "unknown_cell"]:
    return "waiting" if cell in document.cells else "unknown_cell"


def list_incoming_constraints(
    index: DeclarationIndex,
    links: Mapping[str, Link],
    retuning_counts: Mapping[str, int],
    lost_peers: Collection[str],
) -> list[IncomingConstraint]:
    """Return every constraint that a neighbour declares on this operator, with its consent in `index`.

    The links to `lost_peers` are from later revisions than `index`, so their own ends give the consent.
    """
    peers = {peer for peer, link in links.items() if link.peer.declaration.constraints}
    document, incoming = index.document, []
    for peer in sorted(peers):
        committed = links[peer].own.declaration
        own = committed if peer in lost_peers else index.get_declaration(peer)
        bound, accepted, refusals = (
            _find_bound_terms(own, links[peer]),
            dict(own.accepted),
            dict(own.refusals),
        )
        in_force = bound if committed == own else _find_bound_terms(committed, links[peer])
        for name, constraint in links[peer].peer.declaration.constraints:
            key, entry = f"{peer}/{name}", mirror_constraint(constraint, peer)
            cell = entry.cells[0]
            consent: ConsentState
            if name in in_force and bound.get(name) not in (in_force[name], constraint):
                consent = "withdrawing"
            elif bound.get(name) != constraint:
                consent = "waiting" if peer in lost_peers else _get_request_state(document, cell)
                if have_same_terms(refusals.get(name), entry):
                    consent = "declined"
            elif cell not in own.restricted:
                consent = "standing"
            else:
                consent = "accepted" if have_same_terms(accepted.get(name), entry) else "mirrored"
            count = retuning_counts.get(key, 0)
            incoming.append(
                IncomingConstraint(peer, name, constraint, cell, consent, in_force.get(name), count)
            )
    return incoming


def list_open_requests(
    index: DeclarationIndex, links: Mapping[str, Link], requests: Iterable[ConsentRequest]
) -> tuple[ConsentRequest, ...]:
    """Return the `requests` whose terms the document of `index` neither consents to nor declines."""
    document = index.document
    bound: dict[str, dict[str, Constraint]] = {}

    def is_answered(request: ConsentRequest) -> bool:
        if (peer := request.operator) not in bound:
            bound[peer] = _find_bound_terms(index.get_declaration(peer), links[peer])
        return bound[peer].get(request.name) == request.constraint or have_same_terms(
            document.declined.get(f"{peer}/{request.name}"), mirror_constraint(request.constraint, peer)
        )

    return tuple(
        replace(request, consent=_get_request_state(document, request.cell))
        for request in sorted(requests, key=attrgetter("operator", "name"))
        if not is_answered(request)
    )


def _find_declined(document: Document, links: Mapping[str, Link], names: Iterable[str]) -> Iterator[str]:
    """Yield those of the own constraints `names` whose terms the neighbour has declined."""
    refusals: dict[str, dict[str, Constraint]] = {}
    for name in names:
        constraint = document.constraints.get(name)
        if constraint is not None and (peer := split_reference(constraint.cells[1])[0]) in links:
            if peer not in refusals:
                refusals[peer] = dict(links[peer].peer.declaration.declined)
            if have_same_terms(refusals[peer].get(name), mirror_constraint(constraint, document.operator)):
                yield name


def classify_unbound(
    document: Document, links: Mapping[str, Link], status: AgentStatus
) -> dict[UnboundCause, tuple[str, ...]]:
    """Return the unbound constraints of `status` by cause. `document` is the one in force."""
    declined = set(_find_declined(document, links, status.unbound))
    excluded, unverified = set(status.excluded), set(status.unverified)
    groups: dict[UnboundCause, list[str]] = {}
    for name in status.unbound:
        entry = document.constraints.get(name)
        peer = "" if entry is None else split_reference(entry.cells[1])[0]
        cause: UnboundCause
        # `document` lacks the entries of a deferred link once those are refuted.
        if name in excluded or (entry is None and status.solved_revision):
            cause = "refuted"
        elif name in declined:
            cause = "declined"
        elif status.neighbours.get(peer) == "absent":
            cause = "absent"
        else:
            cause = "unverified" if peer in unverified else "waiting"
        groups.setdefault(cause, []).append(name)
    return {cause: tuple(names) for cause, names in groups.items()}


def subtract_grants(first: Document, second: Document) -> set[Grant]:
    """Return the grants of `first` that `second` lacks."""
    grants: set[Grant] = set()
    for name in find_changed_names(second.cells, first.cells).keys() & first.cells.keys():
        kept = second.cells[name].shared_with if name in second.cells else ()
        grants.update(Grant(peer, name) for peer in set(first.cells[name].shared_with).difference(kept))
    for key in find_changed_names(second.accepted, first.accepted):
        if key not in second.accepted:
            peer, name = split_reference(key)
            grants.add(Grant(peer, first.accepted[key].cells[0], name))
    return grants


def _find_unbound(
    index: DeclarationIndex, old: Document, new: Document, links: Mapping[str, Link]
) -> dict[Grant, bool]:
    """Return the neighbours' constraints in `links` that `old` consents to, in any way, and `new` does not.

    The value says whether other terms bind instead. `index` is that of a similar document.
    """
    peers = {grant.peer for grant in subtract_grants(old, new)}
    for before, after in ((old.constraints, new.constraints), (old.accepted, new.accepted)):
        changed = find_changed_names(before, after).keys() & before.keys()
        peers.update(split_reference(before[key].cells[1])[0] for key in changed)
    if not (peers := {peer for peer in peers if peer in links and links[peer].peer.declaration.constraints}):
        return {}
    old_index, new_index, unbound = index.derive_index(old), index.derive_index(new), {}
    for peer in sorted(peers):
        declared = dict(links[peer].peer.declaration.constraints)
        kept = _find_bound_terms(new_index.get_declaration(peer), links[peer])
        for name, terms in _find_bound_terms(old_index.get_declaration(peer), links[peer]).items():
            if not have_same_terms(kept.get(name), terms) and kept.get(name) != declared[name]:
                unbound[Grant(peer, split_reference(terms.cells[1])[1], name)] = name in kept
    return unbound


def find_withdrawn(
    index: DeclarationIndex, old: Document, new: Document, links: Mapping[str, Link]
) -> set[Grant]:
    """Return the standing, accepted and mirrored consent of `old` that `new` lacks."""
    grants = subtract_grants(old, new)
    unbound = _find_unbound(index, old, new, links)
    return grants.union(each for each in unbound if Grant(each.peer, each.cell) not in grants)


def find_withdrawn_from_copies(index: DeclarationIndex, copies: Mapping[str, Link]) -> Iterator[Grant]:
    """Yield the standing and mirrored consent in `copies` of a lost state that `index` lacks."""
    cells = index.document.cells
    for peer, link in copies.items():
        own = link.own.declaration
        standing = set(own.cells).difference(own.restricted)
        yield from (
            Grant(peer, cell) for cell in standing if cell not in cells or peer not in cells[cell].shared_with
        )
        kept = _find_bound_terms(index.get_declaration(peer), link).keys() | dict(own.accepted)
        for name, terms in _find_bound_terms(own, link).items():
            if name not in kept and (cell := split_reference(terms.cells[1])[1]) not in standing:
                yield Grant(peer, cell, name)


def update_withdrawals(
    withdrawals: Set[Grant], old: DeclarationIndex, new: Document, links: Mapping[str, Link]
) -> set[Grant]:
    """Return the grants that stay withdrawn once `new` replaces `old`. Removing a cell withdraws none."""
    withdrawn = {grant for grant in find_withdrawn(old, old.document, new, links) if grant.cell in new.cells}
    if not withdrawals:
        return withdrawn
    return withdrawn | (set(withdrawals) - find_withdrawn(old, new, old.document, links))


def _find_unbindings(
    index: DeclarationIndex,
    new: Document,
    links: Mapping[str, Link],
    is_strict: bool,
    stale_peers: Collection[str],
) -> Iterator[str]:
    old, reported = index.document, set()
    for (peer, cell, name), has_other_terms in _find_unbound(index, old, new, links).items():
        reported.add((peer, cell))
        suffix = " in favour of other terms" if has_other_terms else ""
        yield f"unbinds constraint {name!r} of {peer} on {cell!r}{suffix}"
    for peer, cell, name in sorted(subtract_grants(old, new)) if is_strict or stale_peers else ():
        if ((is_strict and cell in new.cells) or peer in stale_peers) and (peer, cell) not in reported:
            yield (
                f"withdraws consent to constraint {name!r} of {peer} on {cell!r}"
                if name
                else f"removes {peer} from shared_with of {cell!r}"
            )
    for key in sorted(find_changed_names(old.accepted, new.accepted)) if stale_peers else ():
        (peer, name), before, after = split_reference(key), old.accepted.get(key), new.accepted.get(key)
        if peer not in stale_peers or before is None or after is None or have_same_terms(before, after):
            continue
        is_declared = peer in links and _is_bound_as_declared(
            index.derive_index(new), links[peer], peer, name
        )
        if not is_declared and (peer, before.cells[0]) not in reported:
            yield f"withdraws consent to the accepted terms of constraint {name!r} of {peer}"


def _is_bound_as_declared(index: DeclarationIndex, link: Link, peer: str, name: str) -> bool:
    bound = _find_bound_terms(index.get_declaration(peer), link)
    return name in bound and bound[name] == dict(link.peer.declaration.constraints).get(name)


def _list_dropped_terms(old: Document, new: Document) -> list[str]:
    """Return the constraints of `old` whose terms `new` lacks, and that are its only consent to a mirror."""
    names = []
    for name in sorted(find_changed_names(old.constraints, new.constraints).keys() & old.constraints.keys()):
        terms = old.constraints[name]
        cell, peer = terms.cells[0], split_reference(terms.cells[1])[0]
        is_standing = any(cell in each.cells and peer in each.cells[cell].shared_with for each in (old, new))
        if not (is_standing or have_same_terms(new.constraints.get(name), terms)):
            names.append(name)
    return names


def depends_on_links(old: Document, new: Document) -> bool:
    """Return whether replacing `old` by `new` could unbind a neighbour's constraint."""
    has_dropped_acceptance = not old.accepted.keys().isdisjoint(
        find_changed_names(old.accepted, new.accepted)
    )
    return has_dropped_acceptance or bool(subtract_grants(old, new) or _list_dropped_terms(old, new))


def _find_unknown_mirrors(
    old: Document,
    new: Document,
    links: Mapping[str, Link],
    stale_peers: Collection[str],
    outdated_peers: Collection[str],
) -> Iterator[ConsentChange]:
    """Outside `outdated_peers`, only a constraint without known consent needs confirmation."""
    bound: dict[str, set[str]] = {}
    for name in _list_dropped_terms(old, new) if stale_peers else ():
        terms = old.constraints[name]
        if (peer := split_reference(terms.cells[1])[0]) in stale_peers:
            if peer not in bound and peer in links:
                ends = links[peer].own.declaration, links[peer].peer.declaration
                bound[peer] = {each.name for each in bind_constraints(*ends) if each.is_own}
            message = f"may unbind a constraint of {peer} that mirrors {name!r}, which cannot be checked now"
            is_known = peer not in outdated_peers and name in bound.get(peer, ())
            yield ConsentChange("drop" if is_known else "unbind", message)


def _find_resharings(
    index: DeclarationIndex, new: Document, links: Mapping[str, Link], withdrawals: Set[Grant]
) -> Iterator[str]:
    old = index.document
    added = find_withdrawn(index, new, old, links)
    pairs = {(grant.peer, grant.cell) for grant in added}
    for name in find_changed_names(old.constraints, new.constraints).keys() & new.constraints.keys():
        cell, reference = new.constraints[name].cells
        pairs.add((split_reference(reference)[0], cell))
    affected = [grant for grant in withdrawals if (grant.peer, grant.cell) in pairs]
    repeated = {
        (grant.cell, grant.peer)
        for grant in affected
        if grant in added
        or Grant(grant.peer, grant.cell) in added
        or grant.cell not in index.get_declaration(grant.peer).cells
    }
    for cell, peer in sorted(repeated):
        yield f"shares {cell!r} with {peer} again, after that consent was withdrawn"


def find_consent_changes(
    old: DeclarationIndex,
    new: Document,
    links: Mapping[str, Link],
    withdrawals: Collection[Grant],
    is_strict: bool,
    stale_peers: Collection[str] = (),
    outdated_peers: Collection[str] = (),
) -> list[ConsentChange]:
    """Return the effects of replacing `old.document` by `new` that need the operator's confirmation.

    With `is_strict`, every withdrawal on a remaining cell counts, even if no constraint in `links` depends on
    it. `stale_peers` may have constraints that `links` lacks, so whatever could unbind one of those counts.
    For `outdated_peers`, the store is known to lack epochs that may have changed the link.
    """
    unbindings = _find_unbindings(old, new, links, is_strict, stale_peers)
    changes = [ConsentChange("unbind", message) for message in unbindings]
    changes += _find_unknown_mirrors(old.document, new, links, stale_peers, outdated_peers)
    if withdrawals:
        changes += [
            ConsentChange("reshare", each) for each in _find_resharings(old, new, links, set(withdrawals))
        ]
    return changes
