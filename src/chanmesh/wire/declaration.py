"""What one end contributes to a link, apart from values."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.model.rules import Constraint, Separation

NamedConstraints = tuple[tuple[str, Constraint], ...]
"""(the declarer's name for it, constraint), sorted by name. The sender's cell is first in each."""
SUSPENDED = ("*",)
"""`restricted` of an end that withholds all its cells, whose channels may conflict with the other end's."""
OUTDATED = "*"
"""In `superseded` of an end that lacks entries of a lost revision. It is the entry of no constraint."""
_SEPARATOR = "\0"
"""No constraint's name contains it."""


def encode_superseded(entries: tuple[str, ...], receiver: str) -> tuple[str, Constraint]:
    """Return the first item of `declined`, which carries `Declaration.superseded` in its name.

    0.5.0 stores, digests and copies that item, and otherwise ignores it. It would drop a new field.
    """
    return _SEPARATOR + _SEPARATOR.join(entries), Separation(("", f"{receiver}/"), 0)


class Declaration(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """Stores of 0.1.0 and 0.2.0 hold only the first three fields. The defaults keep their meaning."""

    nonce: Annotated[bytes, Meta(min_length=16, max_length=16)]
    """This end's half of the link secret."""
    cells: tuple[str, ...]
    """The cells shared with the other end, sorted."""
    constraints: NamedConstraints
    """The constraints that this end declares on the link, bound or not."""
    restricted: tuple[str, ...] = ()
    """The subset of `cells` without standing consent, sorted."""
    accepted: NamedConstraints = ()
    """The terms on which this end consents to the other end's constraints."""
    declined: NamedConstraints = ()
    """`superseded`, and then `refusals`: the terms that this end refuses, which only inform the other."""

    @property
    def superseded(self) -> tuple[str, ...] | None:
        """The entries for the earlier terms of `constraints` (`core/agent/link/superseded.py`).

        None if this end has no constraint, acceptance or `OUTDATED`, or is from a release before 0.6.0.
        """
        name = self.declined[0][0] if self.declined else ""
        return tuple(filter(None, name.split(_SEPARATOR))) if name.startswith(_SEPARATOR) else None

    @property
    def refusals(self) -> NamedConstraints:
        return self.declined if self.superseded is None else self.declined[1:]

    @property
    def is_outdated(self) -> bool:
        return OUTDATED in (self.superseded or ())

    @property
    def is_suspended(self) -> bool:
        return self.restricted == SUSPENDED and not self.cells
