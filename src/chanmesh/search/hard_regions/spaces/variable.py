"""A member cell of any operator, as the spaces see it: a random handle, and a code for each value.

A cell's codes number its channels in the order of their first use. So a nogood names only values that the
cell has had. Only the cell's neighbours are sent those channels. As with sealed tokens, another follower can
infer some of them by correlation: see "Disclosure" in docs/search.md.
"""

from dataclasses import dataclass, field

from chanmesh.search.problem import iterate_bits
from chanmesh.wire.fields import Codebook, SealedTerm, encode_coded_token


class Literal:
    """`variable` has one of the codes in the mask `codes`."""

    __slots__ = ("codes", "follower_rank", "indices", "spaces", "term", "variable")

    def __init__(self, variable: "Variable", codes: int) -> None:
        self.variable = variable
        self.codes = codes
        self.follower_rank = 2**64
        """The rank of an own member for which this agent follows it."""
        self.indices = tuple(iterate_bits(codes))
        self.term: SealedTerm = ((variable.owner, encode_coded_token(variable.handle, codes)),)
        self.spaces = sum([variable.values[index] for index in self.indices if index < len(variable.values)])
        """The spaces in which it is true."""


@dataclass(slots=True, eq=False)
class Variable:
    owner: str
    handle: bytes
    bit: int
    """The variable's bit in a set of this agent's variables."""
    rank: int = 0
    """The variable's position in the order, the highest first. 0 is unknown."""
    score: float = 0.0
    """The variable's activity at the last round, relative to the size of its domain."""
    codebook: Codebook | None = None
    values: list[int] = field(default_factory=list)
    """For each code, the spaces in which it has that value."""
    assigned: int = 0
    dead_ends: int = 0
    activity: float = 0.0
    """For an own cell the decayed total, and for another the share that its owner was not yet sent."""
    nogood_count: int = 0
    """The nogoods that name it and that its owner was not yet told of."""
    followed_codes: int = 0
    literals: dict[int, Literal] = field(default_factory=dict)
    code_count: int = 0
    """An upper bound of the codes in `literals`."""

    def get_or_create_literal(self, codes: int) -> Literal:
        literal = self.literals.get(codes)
        if literal is None:
            literal = self.literals[codes] = Literal(self, codes)
            self.code_count = max(self.code_count, codes.bit_length())
        return literal

    def set_values(self, values: list[int], dead_ends: int) -> None:
        self.values, self.assigned, self.dead_ends = values, sum(values), dead_ends
        get_value = (values + [0] * (self.code_count - len(values))).__getitem__
        for literal in self.literals.values():
            literal.spaces = sum(map(get_value, literal.indices))
