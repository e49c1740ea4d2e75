"""The listings of consent: the neighbours' constraints, the open requests and the unbound constraints."""

from collections.abc import Iterable, Iterator, Mapping
from operator import attrgetter
from typing import Literal

from msgspec.structs import replace

from chanmesh.core.agent import Link
from chanmesh.core.consent.binding import bind_constraints
from chanmesh.core.consent.declarations import DeclarationIndex
from chanmesh.model.connectivity import NO_CHANNELS_REASON
from chanmesh.model.consent import ConsentState, IncomingConstraint
from chanmesh.model.document import Document, split_reference
from chanmesh.model.result import AgentStatus, ConsentRequest, UnboundCause
from chanmesh.model.rules import Constraint
from chanmesh.model.terms import have_same_terms, mirror_constraint
from chanmesh.wire.declaration import Declaration


def _find_bound_terms(own: Declaration, other: Declaration) -> dict[str, Constraint]:
    """Return the terms of the constraints of `other` that `own` consents to, by name."""
    return {entry.name: entry.constraint for entry in bind_constraints(own, other) if not entry.is_own}


def _get_request_state(document: Document, cell: str) -> Literal["waiting", "unknown_cell"]:
    return "waiting" if cell in document.cells else "unknown_cell"


def list_incoming_constraints(
    index: DeclarationIndex | None,
    ends: Mapping[str, tuple[Declaration, Declaration]],
    retuning_counts: Mapping[str, int],
) -> list[IncomingConstraint]:
    """Return every constraint that a neighbour declares on this operator, with its consent in `index`.

    `ends` has the own and the other end in force, by peer. Without `index`, the saved document is lost, and
    the own ends give the consent.
    """
    incoming = []
    for peer in sorted(peer for peer, (_, other) in ends.items() if other.constraints):
        committed, other = ends[peer]
        own = committed if index is None else index.get_declaration(peer)
        bound, accepted, refusals = _find_bound_terms(own, other), dict(own.accepted), dict(own.declined)
        in_force = bound if committed == own else _find_bound_terms(committed, other)
        for name, constraint in other.constraints:
            key, entry = f"{peer}/{name}", mirror_constraint(constraint, peer)
            cell = entry.cells[0]
            consent: ConsentState
            if name in in_force and bound.get(name) not in (in_force[name], constraint):
                consent = "withdrawing"
            elif bound.get(name) != constraint:
                consent = "waiting" if index is None else _get_request_state(index.document, cell)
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
            bound[peer] = _find_bound_terms(index.get_declaration(peer), links[peer].peer.declaration)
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
    reasons = status.connectivity.unreachable if status.connectivity else {}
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
        elif status.neighbours.get(peer) == "absent" and reasons.get(peer) != NO_CHANNELS_REASON:
            cause = "absent"
        else:
            cause = "unverified" if peer in unverified else "waiting"
        groups.setdefault(cause, []).append(name)
    return {cause: tuple(names) for cause, names in groups.items()}
