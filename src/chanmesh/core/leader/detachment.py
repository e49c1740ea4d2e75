"""Selects the detached members that one member is told of.

One unreachable machine can detach thousands. Every member would hold that whole list, which at 100,000
members exceeds the memory of all their machines (journal/decisions/hub-overload.md). A member that meets
another detached one, through a nogood or as a joiner, waits for it, names it, and is then told.
"""

from itertools import chain, islice

from chanmesh.core.leader.open_attempt import OpenAttempt
from chanmesh.core.leader.registry_state import RegistryState

MAX_BROADCAST_COUNT = 100
"""Every member is told of this many, so that it needs no timeout to learn of them."""


def list_detached_for(operator: str, attempt: OpenAttempt, registry: RegistryState) -> tuple[str, ...]:
    detached = attempt.detached
    if len(detached) <= MAX_BROADCAST_COUNT:
        return tuple(detached)
    named, naming = (
        registry.find_neighbours(operator),
        registry.neighbours.list_indexed_members_naming(operator),
    )
    related = chain((operator,), named or (), naming, attempt.waiting_for.get(operator, ()))
    names = chain(islice(detached, MAX_BROADCAST_COUNT), filter(detached.__contains__, related))
    return tuple(dict.fromkeys(names))
