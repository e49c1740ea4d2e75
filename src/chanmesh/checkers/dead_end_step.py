"""Checks without a solver the most frequent step of a proof: a cell has no channel left.

The conclusion confines some cells to a few channels each. The step is valid if each channel of one own cell
is then excluded by a premise, or by an entry over that cell and one of the confined cells.
"""

from collections.abc import Container, Hashable, Iterable, Mapping, Sequence

from chanmesh.checkers.coded_step import ReadableNogood
from chanmesh.checkers.counting_step import Entry
from chanmesh.checkers.problem import is_satisfied

MAX_EVALUATED_ROW_COUNT = 2**14
"""An entry is left to the solver if the cell's channels times its tuples exceed this."""
MAX_CACHE_SIZE = 2**15


class DeadEndChecker:
    def __init__(self, domains: Mapping[str, Sequence[int]]) -> None:
        """`domains` has the channels of each own cell. A mask has one bit for each of a cell's."""
        self._domains = domains
        self._entries: dict[tuple[str, str], dict[Hashable, Entry]] = {}
        """The entries of each pair of an own cell and another cell."""
        self._conflict_masks: dict[tuple[Hashable, str, int], int] = {}
        self._premise_masks: dict[tuple[str, ReadableNogood], int] = {}

    def add_entries(self, entries: Iterable[Entry]) -> None:
        for entry in (entry for entry in entries if len(entry.cells) == 2):
            row_count = sum(len(entry.definition.get(field, ())) for field in ("tuples", "ranges")) + 1
            for cell, other in (entry.cells, entry.cells[::-1]):
                if cell in self._domains and row_count * len(self._domains[cell]) <= MAX_EVALUATED_ROW_COUNT:
                    self._entries.setdefault((cell, other), {})[entry.key] = entry

    def find_core(
        self,
        cell: str,
        conclusion: ReadableNogood,
        premises: Iterable[ReadableNogood],
        known_keys: Container[Hashable],
    ) -> list[Hashable] | None:
        """Return the keys of entries that, with `premises`, leave `cell` no channel under `conclusion`.

        None of those outside `known_keys` is redundant. None means that this check does not decide the step.
        """
        remaining = (1 << len(self._domains[cell])) - 1
        for premise in premises:
            remaining &= ~self._get_premise_mask(cell, premise)
        new_masks: dict[Hashable, int] = {}
        core = []
        for ((other, boundaries),) in conclusion:
            for key, entry in self._entries.get((cell, other), {}).items():
                mask = remaining
                for channel in boundaries[::2]:
                    mask &= self._get_conflict_mask(entry, cell, channel)
                if mask and key in known_keys:
                    remaining &= ~mask
                    core.append(key)
                elif mask:
                    new_masks[key] = new_masks.get(key, 0) | mask
        if remaining & ~_unite_masks(new_masks.values()):
            return None
        for key in list(new_masks):
            mask = new_masks.pop(key)
            if remaining & ~_unite_masks(new_masks.values()):
                new_masks[key] = mask
        return [*core, *new_masks]

    def _get_premise_mask(self, cell: str, premise: ReadableNogood) -> int:
        """Return the channels of `cell` that `premise` excludes, whatever the other cells have."""
        if (mask := self._premise_masks.get((cell, premise))) is None:
            if len(self._premise_masks) >= MAX_CACHE_SIZE:
                self._premise_masks.clear()
            mask = self._premise_masks[cell, premise] = sum(
                1 << index
                for index, channel in enumerate(self._domains[cell])
                if all(atom.cell == cell and channel in atom.boundaries[::2] for (atom,) in premise)
            )
        return mask

    def _get_conflict_mask(self, entry: Entry, cell: str, other_channel: int) -> int:
        """Return the channels of `cell` that violate `entry` while its other cell has `other_channel`."""
        if (mask := self._conflict_masks.get((entry.key, cell, other_channel))) is None:
            if len(self._conflict_masks) >= MAX_CACHE_SIZE:
                self._conflict_masks.clear()
            direction = 1 if entry.cells[0] == cell else -1
            mask = self._conflict_masks[entry.key, cell, other_channel] = sum(
                1 << index
                for index, channel in enumerate(self._domains[cell])
                if not is_satisfied(entry.definition, [channel, other_channel][::direction])
            )
        return mask


def _unite_masks(masks: Iterable[int]) -> int:
    union = 0
    for mask in masks:
        union |= mask
    return union
