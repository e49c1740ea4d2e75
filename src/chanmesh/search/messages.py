"""Search items: the payload that the link layer carries for the search."""

from chanmesh.search.abt.messages import Backtrack, BacktrackingItem
from chanmesh.search.counting.messages import CountingItem
from chanmesh.search.local_search.messages import LaneValues
from chanmesh.search.regions.messages import Echo, Probe
from chanmesh.search.spaces.messages import SpaceItem
from chanmesh.search.wire_types import Nogood, NogoodId, SealedLiteral

__all__ = ["Backtrack", "Nogood", "NogoodId", "RegionItem", "SealedLiteral", "SearchItem"]

RegionItem = LaneValues | SpaceItem | Probe | Echo
SearchItem = BacktrackingItem | CountingItem | RegionItem
