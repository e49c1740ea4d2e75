"""The regions that the neighbours' cells are in. It needs no NumPy, which most neighbours never import."""

from chanmesh.search.problem import Arc, Peer
from chanmesh.wire.search.regions import Phase, Plan, Probe


class NeighbourRegions:
    """A member sends a probe to all its neighbours when it joins, when it leaves and when its region ends."""

    __slots__ = ("_plans", "solved_cells")

    def __init__(self) -> None:
        self._plans: dict[str, dict[str, Plan]] = {}
        """By operator and cell name: the plan of the last probe."""
        self.solved_cells: dict[str, set[str]] = {}
        """By operator: the names of the cells that have taken the result of a cluster."""

    def record_probe(self, sender: Peer, probe: Probe) -> None:
        previous = self._plans.pop(sender.name, {})
        plans = {name: plan for name, plan in previous.items() if plan.region != probe.region}
        names = [arc.peer_cell for arc in sender.arcs if arc.peer_cell in probe.cells]
        if probe.plan.phase < Phase.ADOPT:
            plans |= dict.fromkeys(names, probe.plan)
        elif probe.plan.phase is Phase.ADOPT and probe.plan.is_cluster and names:
            self.solved_cells.setdefault(sender.name, set()).update(names)
        if plans:
            self._plans[sender.name] = plans

    def remove_peer(self, peer: Peer) -> None:
        """Forget the regions of `peer`. Its solved cells keep their channels, so they stay recorded."""
        self._plans.pop(peer.name, None)

    def is_solved(self, operator: str, cell_name: str) -> bool:
        """Return whether that cell has taken the result of a cluster."""
        return cell_name in self.solved_cells.get(operator, ())

    def find_plan(self, operator: str, cell_name: str) -> Plan | None:
        """Return the last known plan of the region that has that cell."""
        plans = self._plans.get(operator)
        return plans.get(cell_name) if plans else None

    def find_region(self, arc: Arc) -> int | None:
        """Return the number of the region that has the peer's cell of `arc`."""
        plan = self.find_plan(arc.peer.name, arc.peer_cell)
        return None if plan is None else plan.region
