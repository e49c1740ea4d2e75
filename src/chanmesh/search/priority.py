"""The order of agents. A priority is (level, weight), and a hash of the name breaks ties.

A priority never falls within an attempt, so what an agent knows of another's is a lower bound, and an
unknown priority is the lowest. If an agent believes that a peer outranks it, the peer does.
"""

from hashlib import blake2b

from chanmesh.errors import PeerProtocolError
from chanmesh.model.document import Document
from chanmesh.search.interface import Priority
from chanmesh.search.options import DEAD_END_WEIGHT

UNKNOWN_PRIORITY = (0, 0)
_FIELD_LIMIT = 2**32
TOP_RANK = 2**128
"""The rank of an offline peer, and of a restriction that depends on no other agent."""


def compute_tie_break(operator: str) -> int:
    return int.from_bytes(blake2b(operator.encode(), digest_size=8).digest(), "big") | 1


def compute_rank(priority: Priority, tie_break: int) -> int:
    """Return a positive integer that orders agents, the highest priority last."""
    if len(priority) != 2 or not (0 <= priority[0] < _FIELD_LIMIT and 0 <= priority[1] < _FIELD_LIMIT):
        raise PeerProtocolError(f"priority is {priority}; expected two integers below {_FIELD_LIMIT}")
    return priority[0] << 96 | priority[1] << 64 | tie_break


def compute_level(weight: int, dead_end_count: int, max_level: int) -> int:
    """A dead end counts as a few constraints, so that a small agent needs hundreds to outrank a hub.

    A hub that has to yield moves widely shared cells, which can retune the whole network.
    """
    return min((weight + DEAD_END_WEIGHT * dead_end_count).bit_length(), max_level)


def compute_weight(document: Document) -> int:
    """Count declared constraints and shares, to three significant bits. It is known before any link is."""
    count = 1 + len(document.constraints) + sum(len(cell.shared_with) for cell in document.cells.values())
    shift = max(0, count.bit_length() - 3)
    return count >> shift << shift
