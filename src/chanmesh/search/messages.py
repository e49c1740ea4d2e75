"""Search items: the payload that the link layer carries for the search."""

from chanmesh.search.abt.messages import Backtrack, BacktrackingItem
from chanmesh.search.counting.messages import CountingItem
from chanmesh.search.heuristics.messages import HeuristicItem
from chanmesh.search.spaces.messages import SpaceItem
from chanmesh.search.wire_types import Nogood, NogoodId, SealedLiteral

__all__ = ["Backtrack", "Nogood", "NogoodId", "SealedLiteral", "SearchItem"]

SearchItem = BacktrackingItem | HeuristicItem | CountingItem | SpaceItem
