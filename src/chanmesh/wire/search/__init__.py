"""Search items: the payload that the link layer carries for the search."""

from chanmesh.wire.fields import Nogood, NogoodId, SealedLiteral
from chanmesh.wire.search.abt import Backtrack, BacktrackingItem, Divergence
from chanmesh.wire.search.counting import CountingItem
from chanmesh.wire.search.local_search import LaneValues
from chanmesh.wire.search.regions import Echo, Probe
from chanmesh.wire.search.spaces import SpaceItem, SpaceUpdate

__all__ = ["Backtrack", "DatagramItem", "Nogood", "NogoodId", "RegionItem", "SealedLiteral", "SearchItem"]

DatagramItem = LaneValues | SpaceUpdate
RegionItem = SpaceItem | Probe | Echo
SearchItem = BacktrackingItem | Divergence | CountingItem | RegionItem
