"""Adds to the latest results what the oracles need: each member's true state, and what it has lost."""

from math import inf

from chanmesh.checkers.neighbours import list_named_neighbours
from chanmesh.checkers.problem import get_domain
from chanmesh.core.agent.link.state import map_values
from chanmesh.model.result import Result
from chanmesh.testing.simulator.agent_driver import AgentDriver
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import Epoch, History, OperatorState, Snapshot
from chanmesh.testing.simulator.recorder import Recorder


def build_snapshot(cluster: Cluster, recorder: Recorder, results: dict[str, Result]) -> Snapshot:
    history, leader = recorder.history, cluster.leader
    running = {name: driver for name, driver in cluster.agents.items() if driver.is_running}
    audit = leader.leader.get_status(leader.read_clock()).audit
    erased = {name for name in history.lost_disks if not (name in results and results[name].channels)}
    states = {name: state for name in cluster.agents if (state := _find_state(history, name, name in erased))}
    lost = [
        name
        for name, state in states.items()
        if recorder.has_lost_revision(cluster.agents[name], state.revision)
        or (name in erased and not _can_regain_state(recorder, cluster.agents[name], state))
    ]
    commits = (
        (name, epoch.in_force[name])
        for epoch in history.epochs
        for name in epoch.committed
        if name in epoch.in_force and _is_commit_lost(history, epoch, name, states.get(name))
    )
    # A recovery can commit an earlier revision again, so the epochs' order is not that of the saves.
    return Snapshot(
        results,
        {name: recorder.get_saved_revision(driver) for name, driver in running.items()},
        audit.state if audit else None,
        {name: driver.agent.get_status() for name, driver in running.items()},
        states,
        frozenset(lost),
        [
            (name, state)
            for name in lost
            for state in history.iterate_states(name, states[name].epoch)
            if name in state.epoch.committed
            and any(
                name in result.unverified and _is_last_known_state(history, cluster.agents[peer], name, state)
                for peer, result in results.items()
            )
        ],
        history.band_plans[-1][1],
        bool(history.registry_losses),
        frozenset(cluster.removed_operators),
        bool(history.leader_changes),
        tuple((name, revision.document) for name, revision in sorted(commits, key=lambda row: row[1].number)),
    )


def _is_commit_lost(history: History, epoch: Epoch, operator: str, state: OperatorState | None) -> bool:
    """Return whether a disk loss followed `epoch`, or a registry loss brought back an earlier revision."""
    if history.was_disk_lost(operator, epoch.time, inf):
        return True
    is_reverted = state is not None and state.revision.number < epoch.in_force[operator].number
    return is_reverted and history.was_registry_lost(epoch.time, inf)


def _is_last_known_state(history: History, driver: AgentDriver, operator: str, state: OperatorState) -> bool:
    """Return whether the link of `driver` holds `state` of `operator`, and later updates can be lost."""
    link, since = driver.agent.links.get(operator), state.epoch.time
    return (
        link is not None
        and map_values(link.peer).items() <= state.channels.items()
        and (history.was_registry_lost(since, inf) or history.was_disk_lost(driver.operator, since, inf))
    )


def _find_state(history: History, operator: str, is_erased: bool) -> OperatorState | None:
    """A lost registry forgets a revocation, and then takes the member's empty disk for a lost one."""
    epochs = history.epochs[-1:]
    if is_erased and history.was_registry_lost(min(history.revocations.get(operator, [inf])), inf):
        epochs = [each for each in history.epochs if operator in each.in_force][-1:]
    return next((state for epoch in epochs for state in history.iterate_states(operator, epoch)), None)


def _has_unknown_withdrawn_channel(history: History, operator: str, state: OperatorState) -> bool:
    """Return whether no disk shows that a cell holds its withdrawn channel, so that keeping it may move it.

    A list of one channel shows it, and so do the neighbours' links if none is lost.
    """
    document, withdrawn = state.revision.document, history.band_plans[-1][1]
    cells = {name for name, channel in state.channels.items() if channel in withdrawn}
    if cells and history.was_registry_lost(state.epoch.time, inf):
        return True
    known = {name for name in cells if len(get_domain(document["cells"][name])) == 1}
    if all(
        peer in history.epochs[-1].in_force and peer not in history.lost_disks
        for peer in list_named_neighbours(document)
    ):
        known.update(name for name in cells if document["cells"][name].get("shared_with"))
        for section in ("constraints", "accepted"):
            known.update(entry["cells"][0] for entry in document.get(section, {}).values())
    return not cells <= known


def _can_regain_state(recorder: Recorder, driver: AgentDriver, state: OperatorState) -> bool:
    """The store must hold the registry's revision in force, and `state` no unknown withdrawn channel.

    No neighbour that lost their link too may have put a contradicting revision in force.
    """
    history, operator = recorder.history, driver.operator
    in_force = history.epochs[-1].in_force
    return (
        operator in in_force
        and not recorder.has_lost_revision(driver, in_force[operator])
        and not _has_unknown_withdrawn_channel(history, operator, state)
        and not history.has_contradiction(operator, history.epochs[-1], inf)
    )
