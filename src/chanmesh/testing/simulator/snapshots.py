"""Reads every running agent, and waits until those snapshots show the right verdicts."""

from collections.abc import Callable, Iterable
from functools import partial
from itertools import chain, pairwise
from math import inf

from chanmesh.checkers.held import list_changed_entries
from chanmesh.checkers.problem import JsonObject
from chanmesh.model.result import Result
from chanmesh.testing.simulator.clients import Clients
from chanmesh.testing.simulator.cluster import Cluster
from chanmesh.testing.simulator.history import History, SavedRevision, Snapshot
from chanmesh.testing.simulator.recorder import Recorder

SETTLE_TIMEOUT_S = 600.0
"""Simulated seconds that a healed cooperative gets for a verdict. The network keeps losing messages."""
QUIET_PERIOD_S = 60.0
MAX_EVENT_COUNT = 1_000_000


class LivelockError(Exception):
    """A run exceeded `MAX_EVENT_COUNT`."""


def _is_frozen(history: History, operator: str, result: Result | None) -> bool:
    """Return whether `operator` has asked for a document, and has given no channels since.

    A store that has lost its state in force, and whose document is refuted, needs another document too.
    """
    if result and result.channels:
        return False
    if result and result.status == "unsatisfiable" and operator in history.epochs[-1].in_force:
        read = history.find_last_read(operator, inf, has_channels=True)
        if history.was_disk_lost(operator, read.ended_at if read else 0.0, inf):
            return True
    return _was_frozen(history, operator, inf)


def _was_frozen(history: History, operator: str, time: float) -> bool:
    """A backup that was taken after the confirmation is frozen too, although it does not ask again."""
    read = history.find_last_read(operator, time, has_channels=True)
    since = read.ended_at if read else 0.0
    return any(since <= each <= time for each in history.freezes.get(operator, ())) or any(
        fault.backup_time < min(time, fault.time) and _was_frozen(history, operator, fault.backup_time)
        for fault in history.list_disk_faults(operator, since, time)[-1:]
    )


def _split_first_entries(first: SavedRevision, saved: JsonObject) -> list[set[str]]:
    """The entries of a held cell are held with it, so they count as saves that share that cell."""
    parts = []
    for key in first.held:
        section, _, name = key.partition(".")
        named = saved.get(section, {}).get(name, {}).get("cells", ())
        parts.append({key, *first.held.keys() & {f"cells.{cell}" for cell in named}})
    return parts


def _list_pending_saves(
    history: History, operator: str, saved: SavedRevision
) -> tuple[list[set[str]], list[JsonObject]]:
    """Return the entries and the document of each save since the last whole one in force.

    The entries of a first state count one by one.
    """
    revisions = [each for epoch in history.epochs if (each := epoch.in_force.get(operator))]
    whole_indexes = [each.save_index for each in revisions if not each.variant]
    # An epoch that a registry has lost may have had a later save in force than the last such epoch has.
    indexes = {each for each in whole_indexes if each <= whole_indexes[-1]}
    # A lost epoch that the agent never stored was not its first state.
    states = [*history.iterate_states(operator, history.epochs[-1])][::-1] if revisions else []
    final = (each.revision for each in states if history.is_final(operator, each, history.epochs[-1]))
    later = (each for each in final if each.save_index > max(indexes, default=-1))
    first = next((each for each in later if -1 in each.held.values()), None)
    first_keys = _split_first_entries(first, saved.document) if first else []
    indexes = indexes | {first.save_index} if first else indexes
    documents = []
    for save in history.iterate_ancestors(operator, saved.save_index):
        documents.append(save.revision.document)
        if save.revision.save_index in indexes:
            break
    saves = chain.from_iterable(_split_save(old, new) for new, old in pairwise(documents))
    return [*saves, *first_keys], documents


def _split_save(old: JsonObject, new: JsonObject) -> list[set[str]]:
    """Each cell that only enters or leaves the observation mode counts as a save."""
    keys, unobserved = list_changed_entries(old, new), {"observed": None}
    marked = {
        f"cells.{name}"
        for name, cell in old["cells"].items()
        if name in new["cells"] and cell | unobserved == new["cells"][name] | unobserved
    }
    return [keys - marked, *({key} for key in sorted(keys & marked))]


def _has_no_valid_file(history: History, operator: str) -> bool:
    """Return whether the present store has refused a file that lists a withdrawn channel."""
    time, file = history.refused_files.get(operator, (inf, {"cells": {}}))
    lists = [cell["channels"] for cell in file["cells"].values()]
    for section in ("rules", "constraints"):
        lists += [row for entry in file.get(section, {}).values() for row in entry.get("tuples", ())]
    return not history.was_disk_lost(operator, time, inf) and any(
        not withdrawn.isdisjoint(channels) for channels in lists for _, withdrawn in history.band_plans
    )


def build_snapshot(cluster: Cluster, recorder: Recorder, results: dict[str, Result]) -> Snapshot:
    history, leader = recorder.history, cluster.leader
    running = {name: driver for name, driver in cluster.agents.items() if driver.is_running}
    audit = leader.leader.get_status(leader.read_clock()).audit
    refused = {
        name
        for name, each in running.items()
        if not (each.agent.saved_revision or each.agent.is_frozen) and _has_no_valid_file(history, name)
    }
    results = {name: each for name, each in results.items() if name not in refused}
    running = {name: each for name, each in running.items() if name not in refused}
    saved = {name: recorder.get_saved_revision(driver) for name, driver in running.items()}
    statuses = {name: driver.agent.get_status() for name, driver in running.items()}
    frozen = frozenset(name for name in running if _is_frozen(history, name, results.get(name)))
    requests = {name: history.get_save(name, each).request for name, each in saved.items() if each.number}
    deferring = frozenset(name for name, request in requests.items() if request and request.defers_offline)
    states = {
        name: state
        for name in cluster.agents
        for epoch in history.epochs[-1:]
        if (name in epoch.in_force or name in frozen)
        and (state := next(history.iterate_states(name, epoch), None))
    }
    audit_state = audit.state if audit else None
    pending = {name: _list_pending_saves(history, name, each) for name, each in saved.items()}
    saves = {name: each[0] for name, each in pending.items()}
    revisions = {name: each[1] for name, each in pending.items()}
    withdrawn = history.band_plans[-1][1]
    deferrers = frozenset(
        name for epoch in history.epochs for name, each in epoch.in_force.items() if each.deferred
    )
    return Snapshot(
        results,
        saved,
        audit_state,
        statuses,
        states,
        frozen,
        deferring,
        withdrawn,
        saves,
        deferrers,
        revisions,
    )


class SnapshotReader:
    def __init__(self, cluster: Cluster, recorder: Recorder, clients: Clients) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._clients = clients

    def run_for(self, duration_s: float, is_done: Callable[[], bool] = lambda: False) -> None:
        scheduler = self._cluster.scheduler
        scheduler.run_until(
            scheduler.now + duration_s, lambda: scheduler.event_count > MAX_EVENT_COUNT or is_done()
        )
        if scheduler.event_count > MAX_EVENT_COUNT:
            raise LivelockError(f"{scheduler.event_count} events in {scheduler.now} simulated seconds")

    def take_snapshot(self, timeout_s: float = QUIET_PERIOD_S) -> Snapshot:
        return build_snapshot(self._cluster, self._recorder, self.read_results(timeout_s))

    def read_results(self, timeout_s: float) -> dict[str, Result]:
        drivers = [driver for driver in self._cluster.agents.values() if driver.is_running]
        results: dict[str, Result] = {}
        for driver in drivers:
            self._clients.read_latest(driver.operator, partial(results.__setitem__, driver.operator))
        self.run_for(
            timeout_s,
            lambda: all(each.operator in results or each.agent.needs_replacement for each in drivers),
        )
        return dict(results)

    def wait_for_snapshot(
        self, find_violations: Callable[[Snapshot], Iterable[str]], perform_manual_steps: Callable[[], None]
    ) -> tuple[Snapshot, bool]:
        """Return the first snapshot without violations and True, or the last before the timeout and False."""
        scheduler = self._cluster.scheduler
        deadline, interval_s = scheduler.now + SETTLE_TIMEOUT_S, 2.0
        while True:
            perform_manual_steps()
            self.run_for(interval_s)
            snapshot = self.take_snapshot()
            is_final = not any(find_violations(snapshot))
            if is_final or scheduler.now > deadline:
                return snapshot, is_final
            interval_s = min(2 * interval_s, QUIET_PERIOD_S)
