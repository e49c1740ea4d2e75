"""Why a member cell cannot take a channel, and the resolution of such reasons into a nogood."""

from collections.abc import Callable, Sequence
from operator import attrgetter

from chanmesh.search.hard_regions.spaces.variable import Literal, Variable
from chanmesh.search.priority import UNCONDITIONAL_RANK
from chanmesh.search.problem import Peer
from chanmesh.wire.fields import Nogood

_get_rank = attrgetter("rank")
_get_variable_rank = attrgetter("variable.rank")


class Relation:
    """All constraints or binary rules between a member cell and one other, `variable`."""

    __slots__ = ("_codes", "functions", "peer", "reasons", "variable")

    def __init__(self, variable: Variable, peer: Peer | None) -> None:
        self.variable = variable
        self.peer = peer
        self.functions: list[Callable[[int], int]] = []
        """Each maps a channel of `variable` to the mask that it excludes."""
        self.reasons: list[Reason] = []
        """One for each code of `variable`."""
        self._codes: dict[int, int] = {}

    def add_new_codes(self) -> None:
        assert self.variable.codebook is not None
        for channel in self.variable.codebook.channels[len(self.reasons) :]:
            mask = 0
            for compute_mask in self.functions:
                mask |= compute_mask(channel)
            self.reasons.append(
                Reason(mask, [self.variable.get_or_create_literal(1 << len(self.reasons))], relation=self)
            )
            self._codes = {}

    def count_excluded_channels(self) -> int:
        """Return the most channels that one value of `variable` excludes."""
        self.add_new_codes()
        return max([reason.mask.bit_count() for reason in self.reasons], default=0)

    def find_excluding_codes(self, mask: int) -> int:
        """Return the codes of `variable` that each exclude all of `mask`."""
        if mask not in self._codes:
            self._codes[mask] = sum(
                [1 << code for code, reason in enumerate(self.reasons) if not mask & ~reason.mask]
            )
        return self._codes[mask]


class Reason:
    """While all `literals` are true, the channels in `mask` are excluded.

    That follows from a `nogood`, a `relation`, the values of `offline` operators, or own rules.
    """

    __slots__ = ("last_used", "literals", "mask", "nogood", "offline", "rank", "relation", "variable_bits")

    def __init__(
        self,
        mask: int,
        literals: Sequence[Literal],
        nogood: Nogood | None = None,
        relation: Relation | None = None,
        offline: tuple[str, ...] = (),
    ) -> None:
        self.mask = mask
        self.literals = literals
        self.nogood = nogood
        self.relation = relation
        self.offline = offline
        self.last_used = 0
        self.variable_bits = sum([literal.variable.bit for literal in literals])
        self.update_rank()

    def update_rank(self) -> None:
        self.rank = min(map(_get_variable_rank, self.literals), default=UNCONDITIONAL_RANK)


def choose_reasons(candidates: list[Reason], full_mask: int) -> list[Reason]:
    """Return `candidates` that exclude `full_mask`, with the highest lowest rank and then with few cells."""
    candidates.sort(key=_get_rank, reverse=True)
    once = twice = lowest_rank = 0
    for index, reason in enumerate(candidates):
        if once == full_mask and reason.rank < lowest_rank:
            del candidates[index:]
            break
        twice |= once & reason.mask
        once |= reason.mask
        lowest_rank = reason.rank
    chosen = [reason for reason in candidates if reason.mask & ~twice]
    remaining, variable_bits = full_mask, 0
    for reason in chosen:
        remaining &= ~reason.mask
        variable_bits |= reason.variable_bits
    while remaining:
        candidates = [reason for reason in candidates if reason.mask & remaining]
        costs = [
            ((reason.variable_bits & ~variable_bits).bit_count() + 0.01)
            / (reason.mask & remaining).bit_count()
            for reason in candidates
        ]
        reason = candidates[costs.index(min(costs))]
        chosen.append(reason)
        remaining &= ~reason.mask
        variable_bits |= reason.variable_bits
    return chosen


def resolve_reasons(reasons: list[Reason], full_mask: int) -> list[Literal]:
    """Return the literals of the resolvent. A relation's literal is as wide as its share allows."""
    codes: dict[Variable, int] = {}
    remaining = full_mask
    for reason in reasons:
        if reason.relation is None:
            remaining &= ~reason.mask
            for literal in reason.literals:
                codes[literal.variable] = codes.get(literal.variable, -1) & literal.codes
    for reason in reasons:
        if (relation := reason.relation) is not None and (share := reason.mask & remaining):
            remaining ^= share
            codes[relation.variable] = codes.get(relation.variable, -1) & relation.find_excluding_codes(share)
    return [variable.get_or_create_literal(codes[variable]) for variable in sorted(codes, key=_get_rank)]
