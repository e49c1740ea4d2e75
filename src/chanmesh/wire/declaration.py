"""What one end contributes to a link, apart from values."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh.model.rules import Constraint

NamedConstraints = tuple[tuple[str, Constraint], ...]
"""(the declarer's name for it, constraint), sorted by name. The sender's cell is first in each."""
SUSPENDED = ("*",)
"""`restricted` of an end that withholds all its cells, whose channels may conflict with the other end's."""


class Declaration(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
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
    """The terms that this end refuses, which only inform the other end."""
    superseded: tuple[str, ...] = ()
    """The entries for the earlier terms of `constraints` (`core/consent/superseded.py`)."""
    observed: tuple[str, ...] = ()
    """The subset of `cells` that stay on their channels in the observation mode, sorted."""

    @property
    def is_suspended(self) -> bool:
        return self.restricted == SUSPENDED and not self.cells
