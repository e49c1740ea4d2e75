"""The values of an agent's members and of their neighbours in all lanes, as they are on the wire.

A cell numbers its channels with *codes* in the order of their first use, so a reader needs no translation.
Each bit of the code is one plane, so a reader needs no decoding either.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from chanmesh.search.hard_regions.local_search.arrays import (
    ALL_LANES_ROW,
    NO_LANE_ROW,
    Codes,
    Indices,
    Planes,
    intersect_planes,
    resample_planes,
)
from chanmesh.search.hard_regions.local_search.edges import CellId
from chanmesh.wire.search.local_search import LaneValues, count_code_bits

_BITS: Codes = np.left_shift(1, np.arange(8, dtype=np.uint8))[:, None]


def encode_codes(codes: Codes, channel_count: int) -> bytes:
    """Return the planes of `codes`, by lane, for a cell with `channel_count` codes."""
    return np.packbits(codes & _BITS[: count_code_bits(channel_count)], axis=1).tobytes()


def decode_planes(planes: Planes) -> Codes:
    """Return the codes by lane, from `planes` with the bits of the code along the first axis."""
    bits = np.unpackbits(planes, axis=-1).view(np.uint64)
    for index in range(1, len(bits)):
        bits[0] |= bits[index] << np.uint64(index)
    codes: Codes = bits[0].view(np.uint8)
    return codes


def _expand_code(code: int, bit_count: int, plane_size: int) -> bytes:
    return b"".join([(b"\xff" if code >> bit & 1 else b"\0") * plane_size for bit in range(bit_count)])


def build_item(
    region: int, cell: str, channels: tuple[int | None, ...], data: bytes, wave: int
) -> LaneValues:
    """Return the item for the planes `data`. It has no planes if all lanes have one code."""
    if data[0] in (0, 255):
        bit_count = count_code_bits(len(channels))
        size = len(data) // bit_count
        code = sum([(each & 1) << bit for bit, each in enumerate(data[::size])])
        if data == _expand_code(code, bit_count, size):
            return LaneValues(region, cell, channels, b"", wave, common_code=code)
    return LaneValues(region, cell, channels, data, wave)


@dataclass(slots=True, eq=False)
class Slot:
    """One cell in the table."""

    data: bytes
    """One plane for each bit of the code, the lowest first."""
    channels: tuple[int | None, ...] = ()
    """The channel of each code."""
    wave: int = 0
    """The wave of the cell's last item."""
    answers: bytes = b""
    """`LaneValues.answers` of the cell's last item: one plane for each of `channels`, or none."""


class CodeTable:
    def __init__(self) -> None:
        self.slots: dict[CellId, Slot] = {}
        self.plane_size = 1
        """The size of one plane, in bytes."""
        self.constant_planes = b"\0\xff"
        self._sources: Indices = np.arange(8)
        """For each lane, the lane of the previous wave that it copies."""
        self._outdated: dict[Slot, int] = {}
        """The slots that still have the lanes of the previous wave, with the size of their planes."""

    def add_slot(self, cell: CellId) -> Slot:
        slot = self.slots[cell] = Slot(bytes(self.plane_size))
        return slot

    def remove_slot(self, cell: CellId) -> None:
        self._outdated.pop(self.slots.pop(cell), None)

    def get_planes(self, data: bytes) -> Planes:
        return np.frombuffer(data, np.uint8).reshape(-1, self.plane_size)

    def get_codes(self, slot: Slot) -> Codes:
        return decode_planes(self.get_planes(slot.data))

    def resample(self, sources: Indices, own_slots: Iterable[Slot]) -> None:
        """Replace the lanes of `own_slots` by copies of those at `sources`, a multiple of 8.

        `update_slots` does that for the other slots, unless a newer item replaces them first.
        """
        self.update_slots()
        previous_size, self.plane_size, self._sources = self.plane_size, len(sources) // 8, sources
        self.constant_planes = _expand_code(0b10, 2, self.plane_size)
        self._resample_slots(list(own_slots := dict.fromkeys(own_slots)), previous_size, sources)
        for slot in self.slots.values():
            if slot not in own_slots:
                self._outdated[slot] = previous_size

    def store_item(self, slot: Slot, item: LaneValues, is_previous_wave: bool) -> None:
        """`slot` must get the channels of `item`, and `update_slots` must follow."""
        bit_count, codes = count_code_bits(len(item.channels)), item.codes
        size = len(codes) // bit_count
        if not codes:
            size = len(item.answers) // len(item.channels) or self.plane_size
            codes = _expand_code(item.common_code, bit_count, size)
        slot.data = codes
        slot.answers = item.answers if len(item.answers) == size * len(item.channels) else b""
        if is_previous_wave:
            self._outdated[slot] = size
            return
        if self._outdated:
            self._outdated.pop(slot, None)
        if size != self.plane_size:
            self._resample_slots([slot], size, np.arange(8 * self.plane_size))

    def update_slots(self) -> None:
        """Resample the slots that have the lanes of the previous wave."""
        outdated, self._outdated = self._outdated, {}
        for size in dict.fromkeys(outdated.values()):
            self._resample_slots(
                [slot for slot, each in outdated.items() if each == size], size, self._sources
            )

    def _resample_slots(self, slots: Sequence[Slot], size: int, sources: Indices) -> None:
        if not slots:
            return
        planes = np.frombuffer(b"".join([slot.data + slot.answers for slot in slots]), np.uint8)
        data, start = resample_planes(planes.reshape(-1, size), sources).tobytes(), 0
        for slot in slots:
            middle = start + len(slot.data) // size * self.plane_size
            end = middle + len(slot.answers) // size * self.plane_size
            slot.data, slot.answers, start = data[start:middle], data[middle:end], end


class CodeReader:
    """Finds the lanes of each code of some slots. It is valid until their channels change."""

    def __init__(self, table: CodeTable, slots: Iterable[Slot]) -> None:
        self._table = table
        self._slots = list(dict.fromkeys(slots))
        code_counts = np.array([len(slot.channels) for slot in self._slots])
        bit_counts = np.array([count_code_bits(len(slot.channels)) for slot in self._slots])
        first_rows, bits = code_counts.cumsum() - code_counts + 2, np.arange(bit_counts.max())[:, None]
        self.first_rows = dict(zip(self._slots, first_rows.tolist(), strict=True))
        """By slot: the row of its code 0 in the result of `read_planes`."""
        self.row_count = 2 + int(code_counts.sum())
        has_bit, bit_rows = bits < bit_counts, bit_counts.cumsum() - bit_counts + 2 + bits
        self._bit_rows: Indices = np.where(has_bit, bit_rows, NO_LANE_ROW)
        """The row of each bit and slot."""
        codes = np.arange(2, self.row_count) - first_rows.repeat(code_counts)
        complement_offset = 2 + int(bit_counts.sum())
        self._index: Indices = np.empty((len(bits), self.row_count), np.intp)
        self._index[:, :2] = NO_LANE_ROW, ALL_LANES_ROW
        self._index[:, 2:] = (
            self._bit_rows.repeat(code_counts, axis=1) + (~codes >> bits & 1) * complement_offset
        )

    def index_bits(self, slots: Sequence[Slot]) -> Indices:
        """Return, by bit and entry of `slots`, the row in the second result of `read_planes`."""
        return self._bit_rows.take([self._slots.index(slot) for slot in slots], axis=1)

    def read_planes(self) -> tuple[Planes, Planes]:
        """Return the planes of the slots' codes, and those of the codes' bits."""
        table = self._table
        bits = table.get_planes(b"".join([table.constant_planes, *[slot.data for slot in self._slots]]))
        return intersect_planes(np.concatenate((bits, ~bits)).take(self._index, axis=0)), bits
