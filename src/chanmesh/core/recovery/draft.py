"""What a frozen member knows of its last revision. The guards compare the operator's replacement with it."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from chanmesh.core.transaction import Table, Transaction
from chanmesh.wire.declaration import Declaration

DRAFT_PREFIX = "draft/"


class Draft(NamedTuple):
    """Unless `is_exact`, a draft is advice, and proves nothing."""

    ends: Mapping[str, Declaration]
    """The own declarations by peer, also those to deferred members."""
    peer_ends: Mapping[str, Declaration]
    """The neighbours' declarations, as far as they have sent them."""
    channels: Mapping[str, int]
    """The last known channel of each cell."""
    unanswered: tuple[str, ...]
    """The neighbours whose copies could correct `ends`, and that have not sent them."""
    awaited: tuple[str, ...]
    """The subset of `unanswered` that is online."""
    is_exact: bool
    """`ends` are the declarations of the last saved revision, or no revision was ever saved."""


class DraftEnds(Table[str, Declaration]):
    """For each link that no adopted record shows: the latest own end in the old store, the uncertain record
    or the neighbour's copy."""

    __slots__ = ()

    def __init__(self, transaction: Transaction) -> None:
        super().__init__(transaction, DRAFT_PREFIX, str, Declaration)

    def replace_ends(self, ends: Iterable[tuple[str, Declaration]]) -> None:
        self.remove(*self)
        for peer, declaration in ends:
            self.put(peer, declaration)
