"""The search items of backtracking. Their tags are 0 to 19."""

from typing import Annotated

from msgspec import Meta, Struct

from chanmesh import limits
from chanmesh.wire.fields import Bitmap, Counter, Nogood, OperatorName, Token


class PriorityUpdate(Struct, frozen=True, array_like=True, tag=0, gc=False):
    """Makes the link layer send a frame, which carries the sender's priority."""

    receiver_priority: tuple[Counter, Counter] = (0, 0)
    """A lower bound of the receiver's priority, which the receiver may have lost in a restart."""


class Backtrack(Struct, frozen=True, array_like=True, tag=1, gc=False):
    """A nogood that is violated in the sender's view, for its lowest-priority owner."""

    nogood: Nogood
    priorities: Annotated[
        dict[OperatorName, tuple[Counter, Counter]], Meta(max_length=limits.MAX_NOGOOD_TERM_COUNT)
    ]
    """Lower bounds of the owners' priorities."""


class Subscribe(Struct, frozen=True, array_like=True, tag=2, gc=False):
    """Appends the receiver's `tokens` at index `start` of the list that the sender follows.

    Another `version` starts a new list, which ends every earlier subscription.
    """

    version: Counter
    start: Counter
    tokens: Annotated[tuple[Token, ...], Meta(max_length=limits.MAX_SUBSCRIPTION_COUNT)]
    truths: Bitmap
    """What the sender assumes about `tokens`. The receiver answers only where that is wrong."""


class LiteralValues(Struct, frozen=True, array_like=True, tag=3, gc=False):
    """The truth of the first `count` tokens of the receiver's list."""

    version: Counter
    count: Counter
    truths: Bitmap


class Eviction(Struct, frozen=True, array_like=True, tag=4, gc=False):
    """The sender has evicted nogoods, so the receiver sends again those that are still violated."""


class YieldRequest(Struct, frozen=True, array_like=True, tag=6, gc=False):
    """In a cold attempt, the sender's `current` channels violate constraints that the receiver declares."""

    number: Counter


class YieldReply(Struct, frozen=True, array_like=True, tag=7, gc=False):
    """The sender has moved its cells where it could, for the `YieldRequest` with `number` and all before."""

    number: Counter


BacktrackingItem = (
    PriorityUpdate | Backtrack | Subscribe | LiteralValues | Eviction | YieldRequest | YieldReply
)


class Divergence(Struct, frozen=True, array_like=True, tag=5, gc=False):
    """Backtracking diverges at a hub of this global attempt. Each agent forwards it once."""
