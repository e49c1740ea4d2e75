"""The budget for the values that a cell holds concurrently with its candidate, and the record of them.

A link starts with none, and earns it through dead ends, where textbook ABT would be enumerating the list.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from chanmesh.model.channel_sets import list_intervals
from chanmesh.search.outbox import Outbox
from chanmesh.search.problem import Arc, Cell, Peer, iterate_bits

_OWN_DEAD_END_COUNT = 24


class DisclosureBudget:
    def __init__(self, outbox: Outbox, dead_ends_per_channel: int) -> None:
        self._outbox = outbox
        self._dead_ends_per_channel = dead_ends_per_channel
        self._dead_end_counts: Counter[str] = Counter()
        self._cell_dead_end_counts: defaultdict[Cell, float] = defaultdict(float)
        self._lane_dead_end_counts: defaultdict[Cell, float] = defaultdict(float)
        self._disclosed: dict[tuple[str, str], set[int]] = {}
        """The channels that were charged to the budget, by (peer, own cell)."""
        self._sent_values: dict[tuple[str, Cell], set[int]] = {}
        self._peer_values: dict[Arc, set[int]] = {}
        self._inferred_masks: dict[tuple[Peer, Cell], int] = {}
        self.exhausted_cells: set[Cell] = set()
        """The cells that have held their whole list on a link."""

    def record_dead_end(self, peers: Iterable[Peer]) -> None:
        """Count one dead end, of this agent or of the peer, on the link to each of `peers`."""
        self._dead_end_counts.update(peer.name for peer in peers)

    def record_cell_nogoods(self, cell: Cell, count: float) -> None:
        """Add `count` dead ends that the own `cell` had or caused."""
        self._cell_dead_end_counts[cell] += count

    def get_value_limit(self, cell: Cell, round_count: int) -> int:
        """Return how many distinct channels `cell` may take by choice after `round_count` in the spaces.

        They have dead ends far faster than one search, so a round earns one channel at most.
        """
        return 1 + min(round_count, int(self._cell_dead_end_counts[cell] / self._dead_ends_per_channel))

    def earn_lane_channels(self, cell: Cell, dead_end_count: float) -> int:
        """Add dead ends of `cell` in the lanes. Return how many channels it may have held in all searches.

        The spaces' far more frequent ones count only from `_OWN_DEAD_END_COUNT` on, past a short list.
        """
        self._lane_dead_end_counts[cell] += dead_end_count
        self.record_cell_nogoods(cell, dead_end_count)
        count = self._lane_dead_end_counts[cell]
        if count >= _OWN_DEAD_END_COUNT:
            count = self._cell_dead_end_counts[cell]
        return 1 + int(count / self._dead_ends_per_channel)

    def record_peer_value(self, arc: Arc) -> set[int]:
        """Return the values that the peer's cell has had at the dead ends of `arc`, including this one."""
        assert arc.peer_channel is not None
        values = self._peer_values.setdefault(arc, set())
        values.add(arc.peer_channel)
        return values

    def get_allowance(self, peer: Peer, cell: Cell) -> int:
        """Return how many more channels of `cell` may be shown to `peer`."""
        earned_count = self._dead_end_counts[peer.name] // self._dead_ends_per_channel
        return earned_count - len(self._disclosed.get((peer.name, cell.name), ()))

    def has_sent_values(self, peer: Peer, cell: Cell, channels: Iterable[int]) -> bool:
        return self._sent_values.get((peer.name, cell), set()).issuperset(channels)

    def find_shown_mask(self, cell: Cell, peers: Iterable[Peer]) -> int:
        """Return the channels of `cell` that each of `peers` was sent, or 0 without peers."""
        sets = [self._sent_values.get((peer.name, cell), set()) for peer in peers]
        return sum(map(cell.find_value, set.intersection(*sets))) if sets else 0

    def record_channels(self, peer: Peer, cell: Cell, channels: Sequence[int]) -> None:
        """Charge and report the held values `channels` of `cell`, which an item shows to `peer`."""
        sent = self._sent_values.setdefault((peer.name, cell), set())
        if not sent.issuperset(channels):
            sent.update(channels)
            self.charge_channels(peer, cell, channels)
            if len(sent) >= len(cell.channels):
                self.exhausted_cells.add(cell)

    def record_exclusions(self, arcs: Mapping[Arc, int], values: Mapping[Cell, int]) -> None:
        """Report what each peer infers if a nogood needs its arc to exclude the mask in `arcs`.

        The cell has a channel that the arc excludes, which counts as one unless the peer knows such a channel
        (`values` has the candidates). If the mask is half of what the arc excludes, all of it counts.
        """
        for arc, mask in arcs.items():
            cell, key = arc.cell, (arc.peer, arc.cell)
            known = self._inferred_masks.get(key, 0) | cell.initial_value
            if not mask & ~known or arc.peer_channel is None:
                continue
            excluded = arc.constraint.get_conflicts(arc.index, (arc.peer_channel, arc.peer_channel))
            if 2 * mask.bit_count() < sum(stop - start for start, stop in list_intervals(excluded)):
                if mask & (known | values.get(cell, 0)):
                    continue
                candidates = tuple(cell.channels[index] for index in iterate_bits(mask))
                self._outbox.output.unnamed_channels.append((arc.peer.name, cell.name, candidates))
                mask &= -mask
            self._inferred_masks[key] = known | mask
            channels = tuple(cell.channels[index] for index in iterate_bits(mask & ~known))
            self._outbox.output.disclosed.append((arc.peer.name, cell.name, channels))

    def clear_inferred_masks(self) -> None:
        """The domains have changed, so the masks have other meanings."""
        self._inferred_masks.clear()

    def charge_channels(self, peer: Peer, cell: Cell, channels: Iterable[int]) -> None:
        """Charge and report the `channels` of `cell`, which `peer` receives or can infer."""
        disclosed = self._disclosed.setdefault((peer.name, cell.name), set())
        if added := set(channels) - disclosed:
            disclosed |= added
            self._outbox.output.disclosed.append((peer.name, cell.name, tuple(sorted(added))))
