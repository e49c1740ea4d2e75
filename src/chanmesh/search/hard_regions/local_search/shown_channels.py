"""Keeps a cell's lane values within the disclosure budget, and builds its items."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Codes, Costs, Flags, Indices, unpack_mask
from chanmesh.search.hard_regions.local_search.code_table import build_item, decode_planes, encode_codes
from chanmesh.search.problem import Cell, Peer
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.search.local_search import MAX_LANE_CHANNEL_COUNT, LaneValues, count_code_bits

_DEAD_END_FRACTION = 1 / 16
"""A conflict in this fraction of the lanes counts as a whole dead end."""


class ShownChannels:
    """The channels that a cell may hold in a lane, and those that each neighbour has been sent.

    An item shows a neighbour at most one channel that is new to it, and only one that a lane holds then.
    """

    def __init__(self, scope: AttemptScope, cell: Cell, first_index: int) -> None:
        """The channel at `first_index` is one that the cell has had as its candidate value."""
        self.channels: tuple[int, ...] = ()
        """The channel of each code."""
        self.indices: list[int] = []
        """By code: the channel's index in the domain."""
        self.codes: Codes = np.zeros(len(cell.channels), np.uint8)
        """The code of each channel index. It is 0 for a channel that is not shown."""
        self.is_shown: Flags = np.zeros(len(cell.channels), np.bool_)
        """For each channel index, whether that channel is shown."""
        self.is_earning = True
        """Whether conflicts earn further channels."""
        self._supported_indices: dict[int, None] = {}
        """The channels without a code that a lane has chosen, and that match one of a tie's partner."""
        self._budget = scope.disclosure
        self._assignment = scope.assignment
        self._cell = cell
        self._sent_codes: dict[Peer, int] = {}
        """For each receiver, as bits."""
        self._receivers: dict[int, tuple[str, ...]] = {}
        """The receivers' names, by their entry of `_sent_codes`."""
        self.show_channels([first_index])

    def show_channels(self, indices: Iterable[int]) -> None:
        """Give the channels at `indices` a code, for as long as codes are left."""
        for index in indices:
            if not self.is_shown[index] and len(self.indices) < MAX_LANE_CHANNEL_COUNT:
                self.is_shown[index], self.codes[index] = True, len(self.indices)
                self.indices.append(index)
                self._supported_indices.pop(index, None)
                self.channels += (self._cell.channels[index],)

    def earn_channel(self, indices: Indices, lane_fractions: Costs, support_counts: Indices) -> bool:
        """Count that `lane_fractions` of the lanes chose the channels at `indices`, which have no code.

        Return whether one of them got a code. A channel that the candidate has had gets one at once, because
        the neighbours know it. It counts towards the limit, so it delays those that they do not know.

        `support_counts` has, for each of `indices`, the ties whose partner has shown a matching channel.
        Such a channel comes first, and counts as a whole dead end, because the partner soon avoids it.
        """
        if not self.is_earning or len(self.indices) == MAX_LANE_CHANNEL_COUNT:
            return False
        held_mask = self._assignment.held_masks.get(self._cell, 0)
        priorities = lane_fractions + support_counts
        dead_end_count = min(1.0, float(priorities.sum()) / _DEAD_END_FRACTION)
        limit = self._budget.earn_lane_channels(self._cell, dead_end_count)
        known_count = held_mask.bit_count() + sum([~held_mask >> index & 1 for index in self.indices])
        self._supported_indices.update(dict.fromkeys(indices[support_counts > 0].tolist()))
        order = indices.take(priorities.argsort()[::-1]).tolist()
        if not support_counts.any():  # The weights may have turned the lanes away from those meanwhile.
            order[:0] = self._supported_indices
        earned = [index for index in order if held_mask >> index & 1] or order * (known_count < limit)
        self.show_channels(earned[:1])
        return bool(earned)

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
        self, region: int, data: bytes, wave: int
    ) -> tuple[list[tuple[tuple[str, ...], LaneValues]], Flags | None]:
        """Return the items for the planes `data` with their receivers, and the lanes that any withholds."""
        all_codes, name = (1 << len(self.channels)) - 1, self._cell.name
        if len(self._receivers) == (all_codes in self._receivers):
            item = build_item(region, name, self.channels, data, wave)
            return [(names, item) for names in self._receivers.values()], None
        codes = decode_planes(np.frombuffer(data, np.uint8).reshape(count_code_bits(len(self.channels)), -1))
        held_codes = int.from_bytes(np.packbits(np.bincount(codes) > 0, bitorder="little").data, "little")
        if any(held_codes & ~sent_codes for sent_codes in self._receivers):
            self._disclose_channels(held_codes)
        items, withheld_codes = [], 0
        for sent_codes, names in self._receivers.items():
            channels = tuple(
                [each if sent_codes >> code & 1 else None for code, each in enumerate(self.channels)]
            )
            channels = channels[: sent_codes.bit_length() + bool(held_codes & ~sent_codes)]
            if held_codes & ~sent_codes:
                withheld_codes |= held_codes & ~sent_codes
                is_sent = unpack_mask(sent_codes, len(self.channels)).take(codes)
                visible = encode_codes(np.where(is_sent, codes, channels.index(None)), len(channels))
            else:
                visible = data[: count_code_bits(len(channels)) * len(codes) // 8]
            items.append((names, build_item(region, name, channels, visible, wave)))
        return items, unpack_mask(withheld_codes, len(self.channels)).take(codes) if withheld_codes else None

    def _disclose_channels(self, held_codes: int) -> None:
        """Add the first of `held_codes` that each receiver lacks to its codes and the operator's counts."""
        for peer, sent_codes in self._sent_codes.items():
            if missing_codes := held_codes & ~sent_codes:
                code = (missing_codes & -missing_codes).bit_length() - 1
                self._sent_codes[peer] |= 1 << code
                self._budget.record_channels(peer, self._cell, (self.channels[code],))
        self._group_receivers()
