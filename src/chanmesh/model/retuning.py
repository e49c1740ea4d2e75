"""Why a cell moved in an epoch, as far as its own agent can tell.

After a swap, every old channel conflicts with another cell's new one, so such a conflict proves no cause. An
own edit is therefore looked for first, then a constraint, and last a rule with a cell that moved too.
"""

from collections.abc import Callable, Iterable, Mapping
from itertools import islice

from msgspec import Struct
from msgspec.structs import replace

from chanmesh.model.band_plan import BandPlan
from chanmesh.model.channel_sets import has_channel
from chanmesh.model.document import Document
from chanmesh.model.feasibility import find_start_values
from chanmesh.model.result import NeighbourAction, Retuning, RetuningCause

MAX_CHECKED_PAIR_COUNT = 100_000
"""Bounds the moves that are checked against the rules, times the largest rule's cells: about 0.3 s."""
MAX_INHERITED_NEIGHBOUR_COUNT = 20


class Move(Struct, frozen=True, array_like=True, gc=False):
    """One cell's change of channel in an epoch, as the history stores it."""

    cell: str
    previous_channel: int
    names: tuple[str, ...] = ()
    """The violated rules with `cause` "rule", and otherwise the violated constraints."""
    cause: RetuningCause = "unknown"
    neighbours: dict[str, NeighbourAction] = {}

    def build_retuning(self, epoch: int, time: float | None, channel: int) -> Retuning:
        constraints, rules = ((), self.names) if self.cause == "rule" else (self.names, ())
        return Retuning(
            epoch,
            time,
            self.cell,
            self.previous_channel,
            channel,
            constraints,
            rules,
            self.cause,
            self.neighbours,
        )


def _find_violated_rules(
    document: Document, old: Mapping[str, int], values: Mapping[str, int]
) -> dict[str, list[str]]:
    """Return the rules that each cell violates on its channel in `old`, with the others on `values`."""
    violated: dict[str, list[str]] = {}
    for name, rule in document.rules.items() if old else ():
        channels = [values[cell] for cell in rule.cells]
        for index, cell in enumerate(rule.cells):
            if cell in old and has_channel(rule.get_conflicts(index, channels), old[cell]):
                violated.setdefault(cell, []).append(name)
    return violated


def explain_moves(
    document: Document,
    previous: Mapping[str, int],
    values: Mapping[str, int],
    plan: BandPlan | None,
    find_constraints: Callable[[str, int], Iterable[str]],
) -> list[Move]:
    """Return the moves from `previous`, or from `current`, to `values`, which solve `document`.

    `find_constraints(cell, channel)` yields the bound constraints that `channel` violates.
    """
    old = {
        cell: channel
        for cell, channel in find_start_values(document, previous).items()
        if channel != values[cell] and document.cells[cell].observed is None  # Its radio has not moved.
    }
    moves: dict[str, Move] = {}
    for cell, channel in old.items():
        if plan is not None and not plan.has_channel(channel):
            moves[cell] = Move(cell, channel, cause="band_plan")
        elif channel not in document.cells[cell].domain:
            moves[cell] = Move(cell, channel, cause="edit")
    unexplained = {cell: channel for cell, channel in old.items() if cell not in moves}
    arity = max((len(rule.cells) for rule in document.rules.values()), default=1) if unexplained else 1
    checked = dict(islice(unexplained.items(), MAX_CHECKED_PAIR_COUNT // arity))
    rules = _find_violated_rules(document, checked, {**values, **unexplained})
    for cell, channel in unexplained.items():
        if cell not in rules and (names := tuple(find_constraints(cell, channel))):
            moves[cell] = Move(cell, channel, names, "constraint")
    followers = {cell: old[cell] for cell in checked if cell not in moves and cell not in rules}
    rules |= _find_violated_rules(document, followers, values)
    for cell in checked.keys() - moves.keys():
        moves[cell] = Move(cell, old[cell], tuple(rules.get(cell, ())), "rule" if cell in rules else "search")
    return [moves.get(cell) or Move(cell, channel) for cell, channel in old.items()]


def _map_followers(document: Document, values: Mapping[str, int], moves: list[Move]) -> dict[str, list[str]]:
    """Return for each moved cell the cells whose previous channel a rule excludes only because it moved."""
    old = {move.cell: move.previous_channel for move in moves}
    followers: dict[str, list[str]] = {}
    remaining_count = MAX_CHECKED_PAIR_COUNT
    for move in moves:
        for name in move.names if move.cause == "rule" else ():
            rule = document.rules[name]
            moved = [(index, cell) for index, cell in enumerate(rule.cells) if cell in old]
            if (remaining_count := remaining_count - len(moved) * len(rule.cells)) < 0:
                return followers
            channels, own_index = [values[cell] for cell in rule.cells], rule.cells.index(move.cell)
            for index, cell in moved:
                channels[index] = old[cell]
                is_excluded = has_channel(rule.get_conflicts(own_index, channels), move.previous_channel)
                channels[index] = values[cell]
                if not is_excluded and cell != move.cell:
                    followers.setdefault(cell, []).append(move.cell)
    return followers


def inherit_neighbours(document: Document, values: Mapping[str, int], moves: list[Move]) -> list[Move]:
    """Give each cell that moved for a rule the neighbours of the nearest cell that it follows."""
    followers = _map_followers(document, values, moves)
    neighbours = {move.cell: move.neighbours for move in moves if move.neighbours}
    queue = list(neighbours)
    for cell in queue:
        for follower in followers.get(cell, ()):
            if follower not in neighbours:
                neighbours[follower] = dict(islice(neighbours[cell].items(), MAX_INHERITED_NEIGHBOUR_COUNT))
                queue.append(follower)
    return [replace(move, neighbours=neighbours.get(move.cell, {})) for move in moves]
