"""A *variant* is a saved revision in which some entries have the version of another revision.

It has the number and the identifier of its revision, so the leader treats it as a part of that revision, like
one with deferred members. Only this store knows its entries.
"""

from msgspec import Struct

from chanmesh.model.document import Document
from chanmesh.model.entries import EntryKey, replace_entries

VARIANT_PREFIX = "variant/"


class Variant(Struct, frozen=True, array_like=True):
    number: int
    """The number of the revision that this is a variant of."""
    held: dict[EntryKey, int]
    """For each entry that differs from that revision, the revision whose version it has."""
    versions: Document
    """The versions that `held` names. The variant lacks an entry of `held` that is not here."""
    superseded: dict[str, tuple[str, ...]] = {}
    """The earlier terms for each neighbour with a constraint in `held` (`SupersededLog`)."""
    kept_cells: tuple[str, ...] = ()
    """The cells that may stay on their channels in force, although the band plan has withdrawn those."""
    unlinked: tuple[str, ...] = ()
    """The neighbours' constraints whose acceptances are held, and that only a proof has shown so far."""
    marks: dict[str, int | None] = {}
    """The `observed` of each cell in `versions` that has another one in the revision that `held` names."""

    @property
    def is_partial(self) -> bool:
        """False if the variant only orders a deferral after an earlier variant of the same revision."""
        return bool(self.held or self.kept_cells)

    def build_document(self, whole: Document) -> Document:
        return replace_entries(whole, self.held, self.versions)
