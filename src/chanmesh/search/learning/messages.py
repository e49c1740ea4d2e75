"""The search items of nogood learning. Their tags are 40 to 59."""

from msgspec import Struct


class BridgeRequest(Struct, frozen=True, array_like=True, tag=40, gc=False):
    """The sender may be in a clique, and asks for the nogoods of each cell that ties it to one other cell."""


LearningItem = BridgeRequest
