"""The terms of a constraint, which its two parties write in opposite orders."""

from collections.abc import Hashable

from msgspec.structs import replace

from chanmesh.model.document import split_reference
from chanmesh.model.rules import Allowed, Constraint, Forbidden, Offset


def mirror_constraint(constraint: Constraint, operator: str) -> Constraint:
    """Return `constraint`, whose first cell belongs to `operator`, as the other party writes it."""
    cell, reference = constraint.cells
    cells = (split_reference(reference)[1], f"{operator}/{cell}")
    if isinstance(constraint, Forbidden) and constraint.ranges:
        constraint = replace(constraint, ranges=tuple(row[::-1] for row in constraint.ranges))
    if isinstance(constraint, Allowed | Forbidden):
        return replace(constraint, cells=cells, tuples=tuple(row[::-1] for row in constraint.tuples))
    if isinstance(constraint, Offset) and constraint.direction != "either":
        return replace(
            constraint, cells=cells, direction="below" if constraint.direction == "above" else "above"
        )
    return replace(constraint, cells=cells)


def get_terms(constraint: Constraint) -> Hashable:
    """Return a key that is equal for constraints that differ at most in the order or repetition of rows."""
    if isinstance(constraint, Allowed | Forbidden):
        ranges = constraint.ranges if isinstance(constraint, Forbidden) else ()
        return type(constraint), constraint.cells, frozenset((*constraint.tuples, *ranges))
    return constraint


def have_same_terms(first: Constraint | None, second: Constraint) -> bool:
    return first is not None and get_terms(first) == get_terms(second)
