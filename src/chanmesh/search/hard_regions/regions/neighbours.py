"""The regions that the neighbours' cells are in. It needs no NumPy, which most neighbours never import."""

from chanmesh.search.problem import Arc, Peer
from chanmesh.wire.search.regions import Phase, Probe


class NeighbourRegions:
    """A member sends a probe to all its neighbours when it joins, when it leaves and when its region ends."""

    __slots__ = ("_regions", "_solved_cells")

    def __init__(self) -> None:
        self._regions: dict[str, dict[str, int]] = {}
        """By operator and cell name: the region's number."""
        self._solved_cells: dict[str, set[str]] = {}
        """By operator: the names of the cells that have taken the result of a cluster."""

    def record_probe(self, sender: Peer, probe: Probe) -> None:
        previous = self._regions.pop(sender.name, {})
        regions = {name: region for name, region in previous.items() if region != probe.region}
        names = [arc.peer_cell for arc in sender.arcs if arc.peer_cell in probe.cells]
        if probe.plan.phase < Phase.ADOPT:
            regions |= dict.fromkeys(names, probe.region)
        elif probe.plan.phase is Phase.ADOPT and probe.plan.is_cluster:
            self._solved_cells.setdefault(sender.name, set()).update(names)
        if regions:
            self._regions[sender.name] = regions

    def remove_peer(self, peer: Peer) -> None:
        self._regions.pop(peer.name, None)
        self._solved_cells.pop(peer.name, None)

    def is_solved(self, arc: Arc) -> bool:
        """Return whether the peer's cell of `arc` has taken the result of a cluster."""
        return arc.peer_cell in self._solved_cells.get(arc.peer.name, ())

    def find_region(self, arc: Arc) -> int | None:
        """Return the number of the region that has the peer's cell of `arc`."""
        regions = self._regions.get(arc.peer.name)
        return regions.get(arc.peer_cell) if regions else None
