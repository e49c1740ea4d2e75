"""Keeps a cell's lane values within the disclosure budget, and builds its items."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Codes, Flags, Indices, unpack_mask
from chanmesh.search.hard_regions.local_search.code_table import encode_codes
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import MAX_LANE_CHANNEL_COUNT, LaneValues

_DEAD_END_FRACTION = 1 / 16
"""A conflict in this fraction of the lanes counts as a whole dead end."""


class ShownChannels:
    """The channels that a cell may hold in a lane, and those that each neighbour has been sent.

    An item shows a neighbour at most one channel that is new to it, and only one that a lane holds then.
    """

    def __init__(self, scope: AttemptScope, cell: Cell, first_index: int) -> None:
        """The channel at `first_index` is one that the cell has had as its candidate value."""
        self.channels: tuple[int, ...] = ()
        """By code."""
        self.indices: list[int] = []
        """By code: the channel's index in the domain."""
        self.codes: Codes = np.zeros(len(cell.channels), np.uint8)
        """By channel index. It is 0 for a channel that is not shown."""
        self.lane_count = 1
        self.is_earning = True
        """Whether conflicts earn further channels."""
        self._budget = scope.disclosure
        self._cell = cell
        self._is_shown = np.zeros(len(cell.channels), np.bool_)
        self._sent_codes: dict[Peer, int] = {}
        """For each receiver, as bits."""
        self._receivers: dict[int, tuple[str, ...]] = {}
        """The receivers' names, by their entry of `_sent_codes`."""
        self.show_channels([first_index])

    def show_channels(self, indices: Iterable[int]) -> None:
        """Give the channels at `indices` a code, for as long as codes are left."""
        for index in indices:
            if not self._is_shown[index] and len(self.indices) < MAX_LANE_CHANNEL_COUNT:
                self._is_shown[index], self.codes[index] = True, len(self.indices)
                self.indices.append(index)
                self.channels += (self._cell.channels[index],)

    def allow_values(self, values: Indices) -> Flags | bool:
        """Return which of the channel indices in `values` the cell has earned.

        A conflict that calls for a further channel is a fraction of a dead end, so noise earns little.
        """
        if len(self.indices) == len(self._is_shown):
            return True
        is_shown = self._is_shown.take(values)
        if not (hidden_count := len(values) - np.count_nonzero(is_shown)):
            return True
        if not self.is_earning:
            return is_shown
        self._budget.record_cell_nogoods(
            self._cell, min(1.0, hidden_count / self.lane_count / _DEAD_END_FRACTION)
        )
        if len(self.indices) >= self._budget.get_value_limit(self._cell, MAX_LANE_CHANNEL_COUNT - 1):
            return is_shown
        self.show_channels([int(values[is_shown.argmin()])])
        return self._is_shown.take(values)

    def find_shown(self, values: Indices) -> Flags:
        return self._is_shown.take(values)

    def set_receivers(self, peers: Iterable[Peer]) -> None:
        self._sent_codes = {peer: self._sent_codes.get(peer) or self._find_sent_codes(peer) for peer in peers}
        self._group_receivers()

    def _find_sent_codes(self, peer: Peer) -> int:
        has_sent_values = self._budget.has_sent_values
        return sum(
            has_sent_values(peer, self._cell, (each,)) << code for code, each in enumerate(self.channels)
        )

    def _group_receivers(self) -> None:
        groups = defaultdict(list)
        for peer, sent_codes in self._sent_codes.items():
            groups[sent_codes].append(peer.name)
        self._receivers = {sent_codes: tuple(names) for sent_codes, names in groups.items()}

    def build_items(
        self, region: int, codes: Codes, wave: int
    ) -> tuple[list[tuple[tuple[str, ...], LaneValues]], Flags | None]:
        """Return the items for the lanes' `codes` with their receivers, and the lanes that any withholds."""
        all_codes, name = (1 << len(self.channels)) - 1, self._cell.name
        held_codes = all_codes
        if any(sent_codes != all_codes for sent_codes in self._receivers):
            held_codes = int.from_bytes(np.packbits(np.bincount(codes) > 0, bitorder="little").data, "little")
            if any(held_codes & ~sent_codes for sent_codes in self._receivers):
                self._disclose_channels(held_codes)
        items, withheld_codes = [], 0
        for sent_codes, names in self._receivers.items():
            channels: tuple[int | None, ...] = self.channels
            visible_codes = codes
            if sent_codes != all_codes:
                channels = tuple(
                    [each if sent_codes >> code & 1 else None for code, each in enumerate(channels)]
                )
                channels = channels[: sent_codes.bit_length() + bool(held_codes & ~sent_codes)]
            if held_codes & ~sent_codes:
                withheld_codes |= held_codes & ~sent_codes
                is_sent = unpack_mask(sent_codes, len(self.channels)).take(codes)
                visible_codes = np.where(is_sent, codes, channels.index(None))
            items.append(
                (names, LaneValues(region, name, channels, encode_codes(visible_codes, len(channels)), wave))
            )
        return items, unpack_mask(withheld_codes, len(self.channels)).take(codes) if withheld_codes else None

    def _disclose_channels(self, held_codes: int) -> None:
        """Add the first of `held_codes` that each receiver lacks to its codes and the operator's counts."""
        for peer, sent_codes in self._sent_codes.items():
            if missing_codes := held_codes & ~sent_codes:
                code = (missing_codes & -missing_codes).bit_length() - 1
                self._sent_codes[peer] |= 1 << code
                self._budget.record_channels(peer, self._cell, (self.channels[code],))
        self._group_receivers()
