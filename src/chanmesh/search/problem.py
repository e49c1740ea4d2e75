"""One agent's share of the problem: its cells, rules and links, and its current values.

It outlives attempts and is updated incrementally. A *mask* is a set of one cell's channels, by their index
in its sorted domain. A *wide mask* spans all cells: bit `cell.offset + index` is one channel of one cell.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from copy import copy
from operator import attrgetter

from chanmesh.model.channel_sets import ChannelSet
from chanmesh.model.derived_dict import find_changed_names
from chanmesh.model.document import Document
from chanmesh.model.rules import BaseRule, Constraint, Rule
from chanmesh.search.arc_consistency import compute_mask, prune_domains
from chanmesh.search.interface import BoundConstraint, Priority
from chanmesh.search.options import MAX_CACHE_SIZE
from chanmesh.search.priority import OFFLINE_RANK, UNKNOWN_PRIORITY, compute_rank, compute_tie_break

Clause = tuple[int, ...]
"""Wide masks. It is violated when the values intersect every one of them."""


def iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        lowest = mask & -mask
        yield lowest.bit_length() - 1
        mask ^= lowest


class Cell:
    __slots__ = (
        "arcs",
        "channel",
        "channels",
        "full_mask",
        "initial_value",
        "name",
        "offset",
        "preferred_indices",
        "retune_cost",
        "rule_masks",
        "rules",
        "value",
    )

    def __init__(self, name: str) -> None:
        self.name = name
        self.channels: list[int] = []
        self.full_mask = 0
        self.offset = 0
        self.value = 0
        """The mask of the current channel, or 0 without one."""
        self.channel: int | None = None
        self.initial_value = 0
        """The mask of the channel that the cell has unless the attempt retunes it, or 0 without one."""
        self.retune_cost = 1
        self.preferred_indices: dict[int, int] = {}
        """The order in which to try channels of equal cost, by mask. The others come last."""
        self.arcs: dict[Arc, None] = {}
        self.rules: list[tuple[BaseRule, int, tuple[Cell, ...]]] = []
        """(rule, index of this cell in it, its cells) for each split rule."""
        self.rule_masks: dict[int, int] = {}
        """The cache of `get_rule_mask`."""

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


class Peer:
    """A neighbour, or within an attempt any operator that a nogood or an item names."""

    __slots__ = ("arcs", "key", "last_weight", "name", "priority", "rank", "tie_break", "view")

    def __init__(self, name: str) -> None:
        self.name = name
        self.key: bytes | None = None
        self.arcs: Sequence[Arc] = ()
        self.view: Mapping[str, int] | None = None
        self.tie_break = compute_tie_break(name)
        self.priority: Priority = UNKNOWN_PRIORITY
        self.rank = compute_rank(UNKNOWN_PRIORITY, self.tie_break)
        self.last_weight = 0
        """Its weight when it was last heard from, in any attempt. It steers choices and binds nothing."""

    @property
    def is_offline(self) -> bool:
        """Whether it is fixed at its view in this attempt, and so outranks every agent."""
        return self.rank == OFFLINE_RANK


class Arc:
    """A bound constraint, seen from this agent's cell."""

    __slots__ = ("cell", "constraint", "index", "mask", "peer", "peer_cell", "peer_channel")

    def __init__(self, cell: Cell, peer: Peer, bound: BoundConstraint) -> None:
        self.cell = cell
        self.peer = peer
        self.peer_cell = bound.peer_cell
        self.constraint: Constraint = bound.constraint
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
        self.peers: dict[str, Peer] = {}
        self.bit_count = 0
        self._cells_by_offset: list[Cell] = []
        self._clause_cells: dict[Clause, tuple[Cell, ...]] = {}
        self.state = 0
        """The wide mask of the current values."""
        self.violated_arcs: dict[Arc, None] = {}
        self.changed_arcs: dict[Arc, None] = {}
        """The violated arcs that the search has not examined since they became violated."""
        self.unchecked_cells: dict[Cell, None] = {}
        """The cells that have no value, or whose value may violate a rule."""
        self.touched_cells: dict[Cell, None] = {}
        """The cells whose views changed since the local searches last took them."""
        self.initial_masks: dict[Arc, int] | None = None
        """Unless None: the mask that each arc had before its peer's cell first moved in this attempt."""
        self._removed_cells: dict[str, Cell] = {}
        """Cells that links name and the document does not. They have no value, so they violate nothing."""
        self.document = Document("", {})

    def set_document(self, document: Document) -> bool:
        """Return whether cells, domains or rules changed, which invalidates all masks."""
        previous, self.document = self.document, document
        if document is previous:
            return False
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
        return bool(changed)

    @property
    def rules(self) -> list[BaseRule]:
        """The split rules."""
        return [part for parts in self._rule_parts.values() for part in parts]

    def _replace_rule(self, name: str, rule: Rule | None) -> dict[Cell, None]:
        """Return the cells of the rule `name`, before and after it becomes `rule`."""
        parts = self._rule_parts.pop(name, ())
        removed_ids = set(map(id, parts))
        changed = {self._get_or_create_cell(cell): None for part in parts for cell in part.cells}
        for cell in changed:
            cell.rules = [entry for entry in cell.rules if id(entry[0]) not in removed_ids]
        if rule is not None:
            self._rule_parts[name] = list(copy(rule).split())  # Two names can share one rule object.
            for part in self._rule_parts[name]:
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
        pending = list(changed)
        while pending:
            for other in [other for _, _, cells in pending.pop().rules for other in cells]:
                if other not in changed and len(other.channels) < len(entries[other.name].domain):
                    changed[other] = None
                    pending.append(other)
        restored = {
            cell.name: sorted(set(entries[cell.name].domain)) for cell in changed if cell.name in entries
        }
        domains = {name: cell.channels for name, cell in self.cells.items()} | restored
        prune_domains(domains, lambda name: [rule for rule, _, _ in self.cells[name].rules], restored)
        for name, cell in known.items():
            if (channels := domains.get(name, [])) != cell.channels:
                changed[cell] = None
                cell.channels, cell.full_mask = channels, (1 << len(channels)) - 1
                cell.value = cell.find_value(cell.channel)
                cell.channel = cell.get_channel(cell.value)
                for arc in cell.arcs:
                    self._update_arc(arc, arc.peer_channel)
        for cell in changed:
            cell.rule_masks = {}
        self.unchecked_cells = {cell: None for cell in self.unchecked_cells | changed if cell.name in entries}
        self.bit_count = self.state = 0
        for cell in self.cells.values():
            cell.offset = self.bit_count
            self.state |= cell.value << cell.offset
            self.bit_count += len(cell.channels)
        self._cells_by_offset, self._clause_cells = list(self.cells.values()), {}

    def find_cell(self, bit: int) -> Cell:
        """Return the cell that `bit` of a wide mask belongs to."""
        return self._cells_by_offset[bisect_right(self._cells_by_offset, bit, key=attrgetter("offset")) - 1]

    def list_cells(self, clause: Clause) -> tuple[Cell, ...]:
        cells = self._clause_cells.get(clause)
        if cells is None:
            found, mask = [], 0
            for part in clause:
                mask |= part
            while mask:
                found.append(self.find_cell(mask.bit_length() - 1))
                mask &= (1 << found[-1].offset) - 1
            if len(self._clause_cells) >= MAX_CACHE_SIZE:
                self._clause_cells.clear()
            cells = self._clause_cells[clause] = tuple(found)
        return cells

    def get_or_create_peer(self, name: str) -> Peer:
        peer = self.peers.get(name)
        if peer is None:
            peer = self.peers[name] = Peer(name)
        return peer

    def set_link(self, name: str, constraints: Sequence[BoundConstraint], key: bytes | None) -> Peer:
        """Replace the arcs to a peer. A `key` of None leaves it without a link."""
        peer = self.get_or_create_peer(name)
        for arc in peer.arcs:
            del arc.cell.arcs[arc]
            arc.peer_channel, arc.mask = None, 0
            self.violated_arcs.pop(arc, None)
            self.changed_arcs.pop(arc, None)
        peer.key, peer.view = key, None
        peer.arcs = [Arc(self._get_or_create_cell(bound.own_cell), peer, bound) for bound in constraints]
        for arc in peer.arcs:
            arc.cell.arcs[arc] = None
        return peer

    def _get_or_create_cell(self, name: str) -> Cell:
        return self.cells.get(name) or self._removed_cells.setdefault(name, Cell(name))

    def set_view(self, peer: Peer, view: Mapping[str, int] | None) -> None:
        peer.view = view
        for arc in peer.arcs:
            channel = None if view is None else view.get(arc.peer_cell)
            if channel != arc.peer_channel:
                self._update_arc(arc, channel)

    def _update_arc(self, arc: Arc, channel: int | None) -> None:
        if self.initial_masks is not None and arc.peer_channel is not None:
            self.initial_masks.setdefault(arc, arc.mask)
        arc.peer_channel = channel
        arc.mask = 0 if channel is None else arc.compute_mask(channel)
        self.touched_cells[arc.cell] = None
        if arc.mask & arc.cell.value:
            self.violated_arcs[arc] = self.changed_arcs[arc] = None
        elif arc in self.violated_arcs:
            del self.violated_arcs[arc]
            self.changed_arcs.pop(arc, None)

    def assign_value(self, cell: Cell, value: int) -> None:
        previous, cell.value, cell.channel = cell.value, value, cell.get_channel(value)
        self.state ^= (previous ^ value) << cell.offset
        for arc in cell.arcs:
            if arc.mask & value:
                self.violated_arcs[arc] = self.changed_arcs[arc] = None
            elif arc.mask & previous:
                del self.violated_arcs[arc]
                self.changed_arcs.pop(arc, None)

    def check_rules(self) -> None:
        """Remove from `unchecked_cells` those that have a value and satisfy their rules."""
        self.unchecked_cells = {
            cell: None
            for cell in self.unchecked_cells
            if not cell.value
            or any(
                cell.compute_mask(rule.get_conflicts(index, [each.channel for each in cells])) & cell.value
                for rule, index, cells in cell.rules
            )
        }

    def set_initial_channels(self, committed: Mapping[str, int]) -> dict[str, int]:
        """Return each cell's `committed` channel, or else the one that it has on the air, if any."""
        channels = {}
        for name, cell in self.cells.items():
            channel = committed.get(name, self.document.cells[name].current)
            cell.initial_value = cell.find_value(channel)
            if channel is not None:
                channels[name] = channel
        return channels

    def reset_values(self, channels: Mapping[str, int]) -> None:
        """Start an attempt from `channels`. A cell that they give no valid channel has no value."""
        for name, cell in self.cells.items():
            channel = channels.get(name)
            if channel != cell.channel or channel is None:
                self.assign_value(cell, cell.find_value(channel))
                self.unchecked_cells[cell] = None
        self.changed_arcs.update(self.violated_arcs)
        self.touched_cells = {}

    def end_attempt(self, ranked_peers: Iterable[Peer]) -> None:
        """Drop what only the attempt needed. `ranked_peers` are those whose priorities it has set."""
        self.initial_masks, self._clause_cells = None, {}
        for peer in ranked_peers:
            peer.priority = UNKNOWN_PRIORITY
            peer.rank = compute_rank(UNKNOWN_PRIORITY, peer.tie_break)
            if peer.key is None:
                self.peers.pop(peer.name, None)

    def get_channels(self) -> dict[str, int]:
        return {name: cell.channel for name, cell in self.cells.items() if cell.channel is not None}
