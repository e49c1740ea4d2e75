"""The channels of each cell that each neighbour has been shown, apart from the committed one."""

from collections.abc import Mapping

from msgspec import Struct

from chanmesh.core.agent.link.state import Link, map_values
from chanmesh.core.transaction import Table, Transaction
from chanmesh.model.document import Document


class _ShownChannels(Struct, array_like=True, gc=False):
    indexes: dict[int, int] = {}
    """Channel to its bit in `masks`."""
    masks: dict[str, bytes] = {}


class DisclosureLog:
    def __init__(self, transaction: Transaction) -> None:
        self._cells = Table(transaction, "disclosure/", str, _ShownChannels)
        self._unsaved: dict[str, None] = {}
        """The cells whose rows are changed in memory only, until a step that writes anyway."""

    def add_channel(self, peer: str, cell: str, channel: int) -> None:
        if (shown := self._cells.get(cell)) is None:
            shown = self._cells[cell] = _ShownChannels()
        bit = 1 << shown.indexes.setdefault(channel, len(shown.indexes))
        mask = int.from_bytes(shown.masks.get(peer, b""))
        if not mask & bit:
            shown.masks[peer] = (mask | bit).to_bytes(((mask | bit).bit_length() + 7) // 8)
            self._unsaved[cell] = None

    def remove_cell(self, cell: str) -> None:
        self._cells.remove(cell)
        self._unsaved.pop(cell, None)

    def save_changes(self) -> None:
        while self._unsaved:
            cell, _ = self._unsaved.popitem()
            self._cells.put(cell, self._cells[cell])

    def count_channels(self, document: Document, links: Mapping[str, Link]) -> dict[str, dict[str, int]]:
        """Return, for each cell of `document` and each neighbour, how many of its channels were shown."""
        shown = {(peer, *item) for peer, link in links.items() for item in map_values(link.own).items()}
        for cell, row in self._cells.items():
            for peer, data in row.masks.items():
                mask = int.from_bytes(data)
                shown.update((peer, cell, each) for each, index in row.indexes.items() if mask >> index & 1)
        counts: dict[str, dict[str, int]] = {cell: {} for cell in document.cells}
        for peer, cell, channel in sorted(shown):
            if cell in counts:
                counts[cell][peer] = counts[cell].get(peer, 0) + (channel in document.cells[cell].channels)
        return {cell: row for cell, row in counts.items() if row}
