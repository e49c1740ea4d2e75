"""The values of an agent's members and of their neighbours in all lanes, as one matrix of codes.

A cell numbers its channels with *codes* in the order of their first use, so a reader needs no translation.
"""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import Codes, Flags, Indices
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.wire.search.local_search import MAX_PACKED_CHANNEL_COUNT, LaneValues


def encode_codes(codes: Codes, channel_count: int) -> bytes:
    """Return `LaneValues.codes` for an item of `channel_count` channels."""
    if channel_count <= MAX_PACKED_CHANNEL_COUNT:
        pairs = (np.resize(codes, len(codes) + 1) if len(codes) % 2 else codes).view("<u2")
        codes = (pairs | pairs >> 4).astype(np.uint8)
    data = codes.tobytes()
    return data if data.strip(data[:1]) else data[:1]


def decode_codes(items: list[LaneValues]) -> Codes:
    """Return the codes by item and lane, each at most the item's channel count.

    The `items` are all packed or all unpacked, and have `codes` of one length.
    """
    codes = np.frombuffer(b"".join([item.codes for item in items]), np.uint8).reshape(len(items), -1)
    if len(items[0].channels) > MAX_PACKED_CHANNEL_COUNT:
        limits = np.array([len(item.channels) - 1 for item in items], np.uint8)
        return np.minimum(codes, limits[:, None])
    pairs = codes.astype("<u2")
    pairs |= pairs << 4
    pairs &= 0x0F0F
    return pairs.view(np.uint8)


@dataclass(slots=True, eq=False)
class Slot:
    """One cell in the table."""

    row: int
    channels: tuple[int | None, ...] = ()
    """By code."""
    wave: int = 0
    """That of the cell's last item."""
    is_foreign: bool = False
    """Whether the cell is a member of another region, whose lanes are read under the same indices."""
    answers: Flags | None = None
    """By code and lane: `LaneValues.answers` of the cell's last item."""


class CodeTable:
    def __init__(self) -> None:
        self.codes: Codes = np.zeros((0, 1), np.uint8)
        """By row and lane."""
        self.slots: dict[CellId, Slot] = {}
        self._free_rows: list[int] = []

    def add_slot(self, cell: CellId) -> Slot:
        if not self._free_rows:
            row_count, lane_count = self.codes.shape
            self.codes = np.concatenate((self.codes, np.zeros((row_count // 4 + 4, lane_count), np.uint8)))
            self._free_rows = list(range(len(self.codes) - 1, row_count - 1, -1))
        slot = self.slots[cell] = Slot(self._free_rows.pop())
        self.codes[slot.row] = 0
        return slot

    def remove_slot(self, cell: CellId) -> None:
        self._free_rows.append(self.slots.pop(cell).row)

    def resample(self, sources: Indices) -> None:
        previous, self.codes = self.codes, self.codes.take(sources, axis=1)
        for slot in self.slots.values():
            if slot.is_foreign:
                self.codes[slot.row] = np.resize(previous[slot.row], len(sources))
            elif slot.answers is not None:
                slot.answers = slot.answers.take(sources, axis=1)

    def store_items(self, entries: list[tuple[Slot, LaneValues]], sources: Indices | None) -> None:
        """Write the codes of the items, resampled by `sources` if that is not None."""
        batches: dict[tuple[int, bool], tuple[list[int], list[LaneValues]]] = defaultdict(lambda: ([], []))
        for slot, item in entries:
            slot.answers = (
                self._decode_answers(item, sources) if item.answers and not slot.is_foreign else None
            )
            rows, items = batches[len(item.codes), len(item.channels) > MAX_PACKED_CHANNEL_COUNT]
            rows.append(slot.row)
            items.append(item)
        lane_count = self.codes.shape[1]
        for (length, _), (rows, items) in batches.items():
            codes = decode_codes(items)
            if length == 1:
                codes = codes[:, :1]
            elif sources is not None:
                codes = codes.take(sources, axis=1, mode="wrap")
            elif codes.shape[1] != lane_count:
                codes = codes.take(np.arange(lane_count) % codes.shape[1], axis=1)
            self.codes[rows] = codes

    def _decode_answers(self, item: LaneValues, sources: Indices | None) -> Flags | None:
        if len(item.answers) % len(item.channels):
            return None
        rows = np.frombuffer(item.answers, np.uint8).reshape(len(item.channels), -1)
        answers = np.unpackbits(rows, axis=1).view(np.bool_)
        if sources is None and answers.shape[1] == self.codes.shape[1]:
            return answers
        return answers.take(
            np.arange(self.codes.shape[1]) if sources is None else sources, axis=1, mode="wrap"
        )
