"""One agent's share of the problem: its cells, rules and links, the views, and the committed channels.

It outlives attempts, and is read-only to them. Only the engine updates it, with the core's changes.

A *mask* is a set of one cell's channels, by their index in its sorted domain. A *wide mask* spans all cells:
bit `cell.offset + index` is one channel of one cell.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from copy import copy
from dataclasses import dataclass, field
from math import comb
from operator import attrgetter

from chanmesh.model.channel_sets import ChannelSet, has_channel
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document
from chanmesh.model.rules import BaseRule, Constraint, Rule
from chanmesh.search.arc_consistency import compute_mask, prune_domains
from chanmesh.search.interface import BoundConstraint
from chanmesh.search.options import MAX_CACHE_SIZE, MAX_SPLIT_RULE_COUNT, REPAIR_WORK
from chanmesh.search.priority import compute_tie_break

Clause = tuple[int, ...]
"""Wide masks. It is violated when the values intersect every one of them."""


def iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        lowest = mask & -mask
        yield lowest.bit_length() - 1
        mask ^= lowest


@dataclass(slots=True, eq=False, repr=False)
class Cell:
    name: str
    channels: list[int] = field(default_factory=list)
    full_mask: int = 0
    offset: int = 0
    initial_channel: int | None = None
    """The channel that the cell has unless an attempt retunes it."""
    initial_value: int = 0
    """The mask of `initial_channel`, or 0 without one."""
    retune_cost: int = 1
    preferred_indices: dict[int, int] = field(default_factory=dict)
    """The order in which to try channels of equal cost, by mask. The others come last."""
    arcs: dict["Arc", None] = field(default_factory=dict)
    rules: list[tuple[BaseRule, int, tuple["Cell", ...]]] = field(default_factory=list)
    """(rule, index of this cell in it, its cells) for each split rule."""
    rule_masks: dict[int, int] = field(default_factory=dict)
    """The cache of `get_rule_mask`."""
    conflict_cost: int = 0
    """The sum over `rules`."""

    def compute_mask(self, channels: ChannelSet) -> int:
        return compute_mask(self.channels, channels)

    def get_rule_mask(self, rule_index: int, other_channel: int) -> int:
        """Return the channels that violate a rule over two cells while its other cell has `other_channel`."""
        key = other_channel * len(self.rules) + rule_index
        mask = self.rule_masks.get(key)
        if mask is None:
            if len(self.rule_masks) >= MAX_CACHE_SIZE:
                self.rule_masks.clear()
            rule, index, _ = self.rules[rule_index]
            conflicts = rule.get_conflicts(index, (other_channel, other_channel))
            mask = self.rule_masks[key] = compute_mask(self.channels, conflicts)
        return mask

    def find_value(self, channel: int | None) -> int:
        """Return the mask of `channel`, or 0 if it is None or not in the domain."""
        return 0 if channel is None else compute_mask(self.channels, (channel, channel + 1))

    def get_channel(self, value: int) -> int | None:
        return self.channels[value.bit_length() - 1] if value else None

    def satisfies_rules(self, get_channel: Callable[["Cell"], int | None]) -> bool:
        """Return whether `get_channel` gives this cell a channel, and one that violates no rule."""
        return get_channel(self) is not None and not any(self.iterate_violated_rules(get_channel))

    def iterate_violated_rules(
        self, get_channel: Callable[["Cell"], int | None]
    ) -> Iterator[Sequence["Cell"]]:
        """Yield the cells of each rule that this cell violates with the channels of `get_channel`."""
        if (channel := get_channel(self)) is not None:
            for rule, index, cells in self.rules:
                if has_channel(rule.get_conflicts(index, list(map(get_channel, cells))), channel):
                    yield cells


def find_unchecked_cells(
    cells: Iterable[Cell], get_channel: Callable[[Cell], int | None]
) -> dict[Cell, None]:
    """Return the `cells` that have no channel or violate a rule, and those that exceed `REPAIR_WORK`."""
    unchecked: dict[Cell, None] = {}
    work = 0
    for cell in cells:
        if work > REPAIR_WORK or not cell.satisfies_rules(get_channel):
            unchecked[cell] = None
        work += cell.conflict_cost
    return unchecked


def find_connected_cells(cells: Iterable[Cell]) -> dict[Cell, None]:
    """Return `cells`, and every cell that a chain of rules connects to one of them."""
    connected, visited_ids = dict.fromkeys(cells), set()
    pending = list(connected)
    while pending:
        for rule, _, others in pending.pop().rules:
            if id(rule) not in visited_ids:
                visited_ids.add(id(rule))
                pending += [other for other in others if other not in connected]
                connected.update(dict.fromkeys(others))
    return connected


class Peer:
    """A neighbour, or within an attempt any operator that a nogood or an item names."""

    __slots__ = ("arcs", "key", "name", "tie_break", "view")

    def __init__(self, name: str) -> None:
        self.name = name
        self.key: bytes | None = None
        self.arcs: Sequence[Arc] = ()
        self.view: Mapping[str, int] | None = None
        self.tie_break = compute_tie_break(name)


class Arc:
    """A bound constraint, seen from this agent's cell."""

    __slots__ = ("cell", "constraint", "index", "mask", "name", "peer", "peer_cell", "peer_channel")

    def __init__(self, cell: Cell, peer: Peer, bound: BoundConstraint) -> None:
        self.cell = cell
        self.peer = peer
        self.peer_cell = bound.peer_cell
        self.constraint: Constraint = bound.constraint
        self.name = bound.name
        self.index = 0 if bound.is_own else 1
        self.peer_channel: int | None = None
        self.mask = 0
        """The channels of `cell` that conflict with `peer_channel`."""

    @property
    def is_own(self) -> bool:
        """Whether this agent declares the constraint."""
        return self.index == 0

    def compute_mask(self, peer_channel: int) -> int:
        return compute_mask(
            self.cell.channels, self.constraint.get_conflicts(self.index, (peer_channel, peer_channel))
        )

    def get_peer_conflicts(self, channel: int) -> ChannelSet:
        """Return the channels of the peer's cell that conflict with `channel` on this agent's."""
        return self.constraint.get_conflicts(1 - self.index, (channel, channel))


class LocalProblem:
    def __init__(self) -> None:
        self.cells: dict[str, Cell] = {}
        self._rule_parts: dict[str, list[BaseRule]] = {}
        self._part_count = 0
        self.peers: dict[str, Peer] = {}
        self.bit_count = 0
        self._cells_by_offset: list[Cell] = []
        self.initial_channels: Mapping[str, int] = {}
        """Each cell's committed channel, or else the one that it has on the air. It may be withdrawn."""
        self.initial_violated_arcs: dict[Arc, None] = {}
        """The arcs that the cells' initial values violate."""
        self.initial_unchecked_cells: dict[Cell, None] = {}
        """The cells that have no initial value, or whose initial value may violate a rule."""
        self._removed_cells: dict[str, Cell] = {}
        """Cells that links name and the document does not. They have no value, so they violate nothing."""
        self.document = Document("", {})

    def set_document(self, document: Document) -> dict[Cell, None]:
        """Return the cells whose existence, domain or rules changed. Any of them invalidates all masks."""
        previous, self.document = self.document, document
        if document is previous:
            return {}
        entries = find_changed_names(previous.cells, document.cells)
        changed = {
            self._get_or_create_cell(name): None
            for name in entries
            if name not in previous.cells
            or name not in document.cells
            or previous.cells[name].domain != document.cells[name].domain
        }
        for name in find_changed_names(previous.rules, document.rules):
            changed.update(self._replace_rule(name, document.rules.get(name)))
        if changed:
            self._update_domains(changed)
        for cell in (*changed, *map(self.cells.get, entries)):
            if cell is not None and (entry := document.cells.get(cell.name)) is not None:
                cell.retune_cost = entry.retune_cost
                values = dict.fromkeys(filter(None, map(cell.find_value, entry.preferred)))
                cell.preferred_indices = {value: index for index, value in enumerate(values)}
        return changed

    @property
    def rules(self) -> list[BaseRule]:
        """The split rules. A separation whose pairs exceed `MAX_SPLIT_RULE_COUNT` stays whole."""
        return [part for parts in self._rule_parts.values() for part in parts]

    def clear_rules(self) -> None:
        """Break the reference cycles between cells, which only a full garbage collection would free."""
        self._rule_parts, self._part_count = {}, 0
        for cell in self.cells.values():
            cell.rules, cell.rule_masks = [], {}

    def _replace_rule(self, name: str, rule: Rule | None) -> dict[Cell, None]:
        """Return the cells of the rule `name`, before and after it becomes `rule`."""
        changed: dict[Cell, None] = {}
        if parts := self._rule_parts.pop(name, None):
            self._part_count -= len(parts)
            removed_ids = set(map(id, parts))
            changed = {self._get_or_create_cell(cell): None for part in parts for cell in part.cells}
            for cell in changed:
                cell.rules = [entry for entry in cell.rules if id(entry[0]) not in removed_ids]
        if rule is not None:
            rule = copy(rule)  # Two names can share one rule object.
            is_split = self._part_count + comb(len(rule.cells), 2) <= MAX_SPLIT_RULE_COUNT
            parts = self._rule_parts[name] = list(rule.split()) if is_split else [rule]
            self._part_count += len(parts)
            for part in parts:
                cells = tuple(map(self._get_or_create_cell, part.cells))
                for index, cell in enumerate(cells):
                    cell.rules.append((part, index, cells))
                    changed[cell] = None
        return changed

    def _update_domains(self, changed: dict[Cell, None]) -> None:
        """The entries or rules of the `changed` cells are new. Add the cells whose domains that changes."""
        entries, known = self.document.cells, self._removed_cells | self.cells
        self.cells = {name: known[name] for name in entries}
        self._removed_cells = {
            name: cell for name, cell in known.items() if name not in entries and cell.arcs
        }
        # A channel may have been pruned because of a changed cell, through a chain of pruned cells.
        pending = list(changed) if any(cell not in changed for cell in self.cells.values()) else []
        while pending:
            for other in [other for _, _, cells in pending.pop().rules for other in cells]:
                if other not in changed and len(other.channels) < len(entries[other.name].domain):
                    changed[other] = None
                    pending.append(other)
        restored = {
            cell.name: sorted(set(entries[cell.name].domain)) for cell in changed if cell.name in entries
        }
        domains = {name: cell.channels for name, cell in self.cells.items()} | restored
        prune_domains(
            domains, lambda name: [rule for rule, _, _ in self.cells[name].rules], restored, REPAIR_WORK
        )
        for name, cell in known.items():
            if (channels := domains.get(name, [])) != cell.channels:
                changed[cell] = None
                cell.channels, cell.full_mask = channels, (1 << len(channels)) - 1
                for arc in cell.arcs:
                    arc.mask = 0 if arc.peer_channel is None else arc.compute_mask(arc.peer_channel)
                self._set_initial_channel(cell, cell.initial_channel)
        for cell in changed:
            cell.rule_masks = {}
            cell.conflict_cost = sum([rule.conflict_cost for rule, _, _ in cell.rules])
        self.initial_unchecked_cells = {
            cell: None for cell in self.initial_unchecked_cells | changed if cell.name in entries
        }
        self.bit_count = 0
        for cell in self.cells.values():
            cell.offset = self.bit_count
            self.bit_count += len(cell.channels)
        self._cells_by_offset = list(self.cells.values())

    def find_cell(self, bit: int) -> Cell:
        """Return the cell that `bit` of a wide mask belongs to."""
        return self._cells_by_offset[bisect_right(self._cells_by_offset, bit, key=attrgetter("offset")) - 1]

    def find_cells(self, clause: Clause) -> tuple[Cell, ...]:
        cells, mask = [], 0
        for part in clause:
            mask |= part
        while mask:
            cells.append(self.find_cell(mask.bit_length() - 1))
            mask &= (1 << cells[-1].offset) - 1
        return tuple(cells)

    def set_link(self, peer: Peer, constraints: Sequence[BoundConstraint], key: bytes | None) -> None:
        """Replace the arcs to `peer`. A `key` of None removes it from `peers`."""
        self.peers[peer.name] = peer
        if key is None:
            del self.peers[peer.name]
        for arc in peer.arcs:
            del arc.cell.arcs[arc]
            arc.peer_channel, arc.mask = None, 0
            self.initial_violated_arcs.pop(arc, None)
        peer.key, peer.view = key, None
        peer.arcs = [Arc(self._get_or_create_cell(bound.own_cell), peer, bound) for bound in constraints]
        for arc in peer.arcs:
            arc.cell.arcs[arc] = None

    def _get_or_create_cell(self, name: str) -> Cell:
        if (cell := self.cells.get(name) or self._removed_cells.get(name)) is None:
            cell = self._removed_cells[name] = Cell(name)
        return cell

    def set_view(self, peer: Peer, view: Mapping[str, int] | None) -> dict[Arc, int | None]:
        """Return the previous mask of each arc that changed, or None if its peer's channel was unknown."""
        peer.view, previous_masks = view, {}
        for arc in peer.arcs:
            channel = None if view is None else view.get(arc.peer_cell)
            if channel != arc.peer_channel:
                previous_masks[arc] = None if arc.peer_channel is None else arc.mask
                arc.peer_channel, arc.mask = channel, 0 if channel is None else arc.compute_mask(channel)
                if arc.mask & arc.cell.initial_value:
                    self.initial_violated_arcs[arc] = None
                elif self.initial_violated_arcs:
                    self.initial_violated_arcs.pop(arc, None)
        return previous_masks

    def update_retune_costs(self, wall_time: float) -> None:
        """Make the cells whose window is closed at `wall_time` move last."""
        for name, cell in self.cells.items():
            if (entry := self.document.cells[name]).window is not None:
                cell.retune_cost = entry.compute_retune_cost(wall_time)

    def set_initial_channels(self, committed: Mapping[str, int]) -> None:
        channels = self.initial_channels = {}
        for name, cell in self.cells.items():
            channel = committed.get(name, self.document.cells[name].current)
            if channel != cell.initial_channel:
                self._set_initial_channel(cell, channel)
            if channel is not None:
                channels[name] = channel
        get_channel = attrgetter("initial_channel")
        self.initial_unchecked_cells = find_unchecked_cells(self.initial_unchecked_cells, get_channel)

    def _set_initial_channel(self, cell: Cell, channel: int | None) -> None:
        cell.initial_value = cell.find_value(channel)
        cell.initial_channel = cell.get_channel(cell.initial_value)
        self.initial_unchecked_cells[cell] = None
        for arc in cell.arcs:
            if arc.mask & cell.initial_value:
                self.initial_violated_arcs[arc] = None
            else:
                self.initial_violated_arcs.pop(arc, None)
