"""Converts the declarations of formats 1 to 3.

Release 0.6.0 kept the entries for earlier terms in the name of a placeholder, the first item of `declined`.
Earlier releases had no such list, and bound any terms that were accepted under a constraint's name.
"""

from msgspec.structs import replace

from chanmesh.core.agent.link.state import LinkEnd
from chanmesh.core.consent.binding import find_earlier_terms
from chanmesh.core.consent.superseded import Entries, build_entry
from chanmesh.model.document import split_reference
from chanmesh.model.terms import mirror_constraint
from chanmesh.wire.declaration import Declaration

_SEPARATOR = "\0"
_OUTDATED_MARK = "*"
"""The entry by which 0.6.0 marked an end that lacked entries of a lost revision."""
_VOID_MARK_PREFIX = "!"


def read_entries(old: Declaration) -> Entries | None:
    """Return the list of earlier terms with its marks, or None if `old` has none."""
    name = old.declined[0][0] if old.declined else ""
    return tuple(filter(None, name.split(_SEPARATOR))) if name.startswith(_SEPARATOR) else None


def has_outdated_mark(entries: Entries | None) -> bool:
    return _OUTDATED_MARK in (entries or ())


def remove_marks(entries: Entries) -> Entries:
    return tuple(
        each for each in entries if each != _OUTDATED_MARK and not each.startswith(_VOID_MARK_PREFIX)
    )


def convert_declaration(old: Declaration, other: Declaration | None) -> Declaration:
    """`other` is the link's other end, if it is known. Both ends derive the same result."""
    if (entries := read_entries(old)) is not None:
        return replace(
            old, declined=old.declined[1:], superseded=remove_marks(entries) if old.constraints else ()
        )
    if other is None or not (old.constraints and other.accepted):
        return old
    receiver = split_reference(old.constraints[0][1].cells[1])[0]
    accepted = tuple(build_entry(name, mirror_constraint(terms, receiver)) for name, terms in other.accepted)
    bound = find_earlier_terms(replace(old, superseded=accepted), other)
    return replace(old, superseded=tuple(build_entry(name, terms) for name, terms in bound.items()))


def convert_end(old: LinkEnd, other: LinkEnd | None) -> LinkEnd:
    return LinkEnd(
        convert_declaration(old.declaration, None if other is None else other.declaration), old.values
    )
