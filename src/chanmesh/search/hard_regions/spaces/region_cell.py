"""Backtracking for one own member cell, in all spaces at once.

It differs from textbook ABT in one rule, which avoids work below a dead end. The cell takes a value only in
the spaces in which all its higher neighbours have one, or in which a single channel is left.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import compress
from math import sqrt
from random import Random

from chanmesh.search.hard_regions.spaces.reasons import Reason, Relation, choose_reasons, resolve_reasons
from chanmesh.search.hard_regions.spaces.variable import Literal, Variable
from chanmesh.search.options import MAX_CACHE_SIZE
from chanmesh.search.problem import Cell, iterate_bits
from chanmesh.search.scope import AttemptScope
from chanmesh.wire.fields import MAX_CODE_COUNT, Codebook
from chanmesh.wire.search.spaces import MAX_ACTIVITY

_TIE_BREAK_BITS = 20
_ACTIVITY_SCALE = 2**12
"""With `MAX_ACTIVITY` and the tie break, a rank fits 63 bits."""
_BIT_TABLES = [bytes([byte >> bit & 1 for byte in range(256)]) for bit in range(8)]
"""For `bytes.translate`: table i maps a byte to its bit i."""


def _intersect_literals(literals: Sequence[Literal], spaces: int) -> int:
    for literal in literals:
        spaces &= literal.spaces
    return spaces


class RegionCell:
    def __init__(self, cell: Cell, variable: Variable, scope: AttemptScope, random: Random) -> None:
        self.cell = cell
        self.channels = cell.channels
        self.variable = variable
        self.relations: dict[Variable, Relation] = {}
        self.siblings: dict[Variable, None] = {}
        """The own members that it is tied to through other cells or wider rules."""
        self.reasons = [
            Reason(arc.mask, (), offline=(arc.peer.name,))
            for arc in cell.arcs
            if arc.peer in scope.offline_peers
        ]
        """The reasons that do not come from `relations`."""
        self.indices: list[int] = []
        """The index in the domain of each code."""
        self._frozen_mask = 0
        """The channels that conflict with frozen cells. It takes one only where no other is free."""
        self.shown_mask = 0
        """The channels that its candidate has had, or all its neighbours were sent. They need no budget."""
        self.round_count = 0
        self.is_outdated = True
        self.stable = 0
        """The spaces in which the last update kept its value."""
        self._assignment = scope.assignment
        self._options = options = scope.options.spaces
        self._all_spaces = (1 << options.count) - 1
        self._random = random
        self._active: list[tuple[int, Reason]] = []
        """The reasons that hold in any space, each with those spaces."""
        self._outstanding: list[list[Literal]] = []
        """The nogoods that it has sent and that are still violated."""
        self._derived: set[tuple[Literal, ...]] = set()
        self._unexplained = self._code_limit = 0
        self._is_restart_due = False
        """Whether all spaces choose anew once the cell may take a further channel."""
        self._masks: dict[int, int] = {}
        variable.codebook = Codebook(variable.owner, variable.handle, cell.name, ())
        self._update_rank(self._draw_initial_activity())

    def set_space_count(self, space_count: int) -> None:
        """Search the first `space_count` spaces from the next update on."""
        self._all_spaces = (1 << space_count) - 1

    def _draw_initial_activity(self) -> float:
        """The random factor also hides the size of the domain, by which the score is divided."""
        degree = min(len(self.cell.arcs) + len(self.cell.rules), 40)  # A hub's cell is not ranked first.
        return self._options.initial_activity * degree * self._random.uniform(1, 2)

    def _update_rank(self, activity: float) -> None:
        """Rank an active cell among active neighbours first, so that one hot spot fills the top."""
        variable = self.variable
        variable.score = min(activity / sqrt(len(self.channels)), MAX_ACTIVITY)
        weights = dict.fromkeys(self.siblings, len(self.channels)) | {variable: 1}
        weights |= {other: relation.count_excluded_channels() for other, relation in self.relations.items()}
        surrounding = sqrt(sum([weight * other.score**2 for other, weight in weights.items()]))
        score = int(min(sqrt(variable.score * surrounding), MAX_ACTIVITY) * _ACTIVITY_SCALE)
        variable.rank = 1 + score << _TIE_BREAK_BITS | int.from_bytes(variable.handle) % 2**_TIE_BREAK_BITS
        variable.activity = activity * self._options.activity_decay_factor

    def begin_round(self, round_number: int) -> None:
        """Take a new rank, evict unused reasons, and derive again the nogoods that a holder may have lost."""
        options = self._options
        self.round_count += 1
        self._update_rank(self.variable.activity)
        self._outstanding, self._derived, self._masks = [], set(), {}
        self.reasons = [
            reason
            for reason in self.reasons
            if reason.last_used >= round_number - options.max_nogood_age or len(reason.literals) < 4
        ]
        if len(self.reasons) > MAX_CACHE_SIZE:
            self.reasons.sort(key=lambda reason: len(reason.literals) - reason.last_used)
            del self.reasons[MAX_CACHE_SIZE:]
        self._is_restart_due = self._code_limit < len(self.channels)

    def link_variables(
        self, neighbours: Mapping[tuple[str, str], Variable], members: Mapping[Cell, "RegionCell"]
    ) -> None:
        """Replace `relations` by those to other operators' `neighbours` and to the own `members`."""
        cell, relations = self.cell, self.relations
        relations.clear()
        self._frozen_mask = 0
        for arc in cell.arcs:
            if (variable := neighbours.get((arc.peer.name, arc.peer_cell))) is not None:
                relations.setdefault(variable, Relation(variable, arc.peer)).functions.append(
                    arc.compute_mask
                )
            else:
                self._frozen_mask |= arc.mask
        for rule_index, (_, index, cells) in enumerate(cell.rules):
            if len(cells) == 2 and (other := members.get(cells[1 - index])) is not None:
                relation = relations.setdefault(other.variable, Relation(other.variable, None))
                relation.functions.append(partial(cell.get_rule_mask, rule_index))
            elif (
                len(cells) == 2
                and cells[1 - index].arcs
                and (channel := self._assignment.channels.get(cells[1 - index])) is not None
            ):
                self._frozen_mask |= cell.get_rule_mask(rule_index, channel)

    def convert_codes(self, codes: int) -> int:
        """Return the mask of the channels of `codes`."""
        codes &= (1 << len(self.indices)) - 1
        if codes not in self._masks:
            self._masks[codes] = sum([1 << self.indices[code] for code in iterate_bits(codes)])
        return self._masks[codes]

    def convert_mask(self, mask: int) -> int:
        """Return the codes of the channels of `mask` that have one."""
        return sum([1 << code for code, index in enumerate(self.indices) if mask >> index & 1])

    def get_value(self, space: int) -> int:
        """Return the mask of its channel in the one-bit set `space`, or 0 without one."""
        for index, spaces in zip(self.indices, self.variable.values, strict=True):
            if spaces & space:
                return 1 << index
        return 0

    def update_values(self, code_limit: int, round_number: int) -> int:
        """Replace the values that higher cells exclude, and return the spaces that changed.

        Only a space without another choice takes a new channel once the cell has `code_limit` codes.
        """
        variable, code_limit = self.variable, max(code_limit, self.shown_mask.bit_count())
        ready, below_dead_end = self._all_spaces, 0
        active = self._active = []
        for other, relation in self.relations.items():
            if other.rank > variable.rank:
                ready &= other.assigned
                below_dead_end |= other.dead_ends
                if len(relation.reasons) < len(other.values):
                    relation.add_new_codes()
                active += [pair for pair in zip(other.values, relation.reasons, strict=False) if pair[0]]
        for other in self.siblings:
            if other.rank > variable.rank:
                ready &= other.assigned
                below_dead_end |= other.dead_ends
        for reason in self.reasons:
            spaces = self._all_spaces
            for literal in reason.literals:
                if not (spaces := spaces & literal.spaces):
                    break
            else:
                reason.last_used = round_number
                if not reason.rank:
                    reason.update_rank()
                active.append((spaces, reason))
        free = self._compute_free_spaces()
        has_one = has_two = 0
        for spaces in free:
            has_two |= has_one & spaces
            has_one |= spaces
        assigned = has_one & (ready | ~has_two)
        keepable = assigned
        if self._is_restart_due and code_limit > self._code_limit:
            keepable, self._is_restart_due, self._code_limit = 0, False, max(code_limit, len(self.indices))
        values = [
            spaces & free[index] & keepable
            for index, spaces in zip(self.indices, variable.values, strict=True)
        ]
        kept = self.stable = sum(values)
        if assigned != kept:
            self._choose_values(values, assigned & ~kept, free, code_limit)
        dead_ends = self._all_spaces & ~has_one
        self._unexplained = dead_ends & ~below_dead_end
        changed = (assigned | variable.assigned) & ~kept | dead_ends ^ variable.dead_ends
        self.is_outdated = changed != 0  # The next update finds those spaces stable.
        if changed:
            variable.set_values(values, dead_ends)
        return changed

    def _compute_free_spaces(self) -> list[int]:
        """Return, for each channel, the spaces in which no reason excludes it."""
        by_mask: dict[int, int] = {}
        for spaces, reason in self._active:
            by_mask[reason.mask] = by_mask.get(reason.mask, 0) | spaces
        blocked = [0] * len(self.channels)
        for mask, spaces in by_mask.items():
            while mask:
                index = mask.bit_length() - 1
                mask ^= 1 << index
                blocked[index] |= spaces
        return [self._all_spaces & ~spaces for spaces in blocked]

    def _choose_values(self, values: list[int], pending: int, free: list[int], code_limit: int) -> None:
        """Give each `pending` space a random free channel, if possible one that no frozen cell blocks."""
        random, known = self._random, self.convert_codes(-1) | self.shown_mask
        indices = [index for index, spaces in enumerate(free) if spaces & pending]
        random.shuffle(indices)
        unblocked = [index for index in indices if not self._frozen_mask >> index & 1]
        # Each pass offers every channel to a fraction 2^-exponent of the remaining spaces.
        for exponent, order in ((3, unblocked), (1, unblocked), (0, unblocked), (1, indices), (0, indices)):
            for index in order if pending else ():
                if (offered := pending & free[index]) and (
                    known >> index & 1 or known.bit_count() < code_limit
                ):
                    known |= 1 << index
                    for _ in range(exponent):
                        offered &= random.getrandbits(pending.bit_length())
                    pending ^= self._assign_spaces(values, index, offered, free)
        for index in indices if pending else ():
            pending ^= self._assign_spaces(values, index, pending, free)

    def _assign_spaces(self, values: list[int], index: int, spaces: int, free: list[int]) -> int:
        """Give the channel at `index` to those of `spaces` in which it is free, and return them."""
        if not (spaces := spaces & free[index]):
            return 0
        if index not in self.indices:
            if len(self.indices) == MAX_CODE_COUNT:
                return 0
            self.indices.append(index)
            values.append(0)
            variable, channels = self.variable, tuple([self.channels[each] for each in self.indices])
            variable.codebook = Codebook(variable.owner, variable.handle, self.cell.name, channels)
        values[self.indices.index(index)] |= spaces
        return spaces

    def derive_nogoods(self) -> Iterator[tuple[list[Literal], list[Reason]]]:
        """Yield the literals, the lowest first, and the reasons of a nogood for each unanswered dead end."""
        spaces, outstanding = self._unexplained, []
        for literals in self._outstanding:
            if violated := _intersect_literals(literals, self.variable.dead_ends):
                outstanding.append(literals)
                spaces &= ~violated
        self._outstanding = outstanding
        active = [pair for pair in self._active if pair[0] & spaces and pair[1].mask] if spaces else []
        # `matrix` has one row of bits for each of `candidates`, so a slice reads one space in all of them.
        row_size = (spaces.bit_length() + 7) // 8
        matrix = b"".join([(where & spaces).to_bytes(row_size, "little") for where, _ in active])
        candidates = [reason for _, reason in active]
        while spaces:
            index = spaces.bit_length() - 1
            space, column = 1 << index, matrix[index // 8 :: row_size].translate(_BIT_TABLES[index % 8])
            reasons = choose_reasons(list(compress(candidates, column)), self.cell.full_mask)
            literals = resolve_reasons(reasons, self.cell.full_mask)
            spaces &= ~(space | _intersect_literals(literals, spaces))
            outstanding.append(literals)
            if (key := tuple(literals)) not in self._derived:
                self._derived.add(key)
                yield literals, reasons
