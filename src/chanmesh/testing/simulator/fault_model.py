"""The exclusions of the fault model (docs/recovery.md), decided from the faults and the clients' replies.

E1: a disk goes back past a save that no leader has heard of.
E2: a store goes back without `restore`, while the registry lacks that member's latest record.
X3: every copy of a value is lost. `terms.py` applies it to earlier terms.

No fault of the simulator is in E3 or X5. X4 excuses nothing, because a cold start lists the member.
"""

from collections.abc import Sequence
from itertools import chain
from math import inf

from chanmesh.testing.simulator.history import DiskFault, History, RegistryFault, Save


def _was_read(history: History, operator: str, since: float, until: float) -> bool:
    """A result with channels shows that the store and the registry have agreed after `since`."""
    read = history.find_last_read(operator, until, has_channels=True)
    return read is not None and read.started_at >= since


def _find_copy_time(
    history: History, operator: str, faults: Sequence[DiskFault | RegistryFault], time: float
) -> float:
    """A backup from after an earlier fault is no newer than what that fault left, until it is repaired."""
    for fault in reversed(faults):
        if fault.time <= time:
            if _was_read(history, operator, fault.time, time):
                break
            time = fault.backup_time
    return time


def find_disk_time(history: History, operator: str, time: float) -> float:
    """Return the time up to which the disk that `operator` had at `time` holds its changes."""
    return _find_copy_time(history, operator, history.disk_faults.get(operator, []), time)


def find_registry_time(history: History, operator: str, time: float) -> float:
    """Return the time up to which the registry of `time` holds the changes of `operator`."""
    return _find_copy_time(history, operator, history.registry_faults, time)


def may_erase(history: History, operator: str, fault: DiskFault, save: Save) -> bool:
    """Return whether the disk that `fault` installs can lack `save`."""
    return save.time <= fault.time and save.acknowledged_at > find_disk_time(history, operator, fault.time)


def is_heard(history: History, operator: str, save: Save, until: float) -> bool:
    """Return whether a read or an epoch shows that a leader has heard of `save` by `until`."""
    index = save.revision.save_index
    return any(
        each.result.operator == operator
        and each.save_index >= index
        and save.acknowledged_at <= each.started_at
        and each.ended_at <= until
        for each in history.reads
    ) or any(
        each.time <= until and operator in verdicts and verdicts[operator].save_index >= index
        for each in history.epochs
        for verdicts in (each.in_force, each.refuted)
    )


def _has_changed(history: History, operator: str, since: float, until: float) -> bool:
    saves = history.saves.get(operator, ())
    return any(each.acknowledged_at > since and each.time <= until for each in saves) or any(
        since < each.time <= until and operator in each.committed for each in history.epochs
    )


def _is_record_missing(history: History, operator: str, fault: DiskFault, time: float) -> bool:
    """Return whether the registry of `time` lacks a change of `operator`, and cannot reveal `fault`."""
    disk_time = find_disk_time(history, operator, fault.time)
    registry_time = find_registry_time(history, operator, time)
    epoch = history.find_last_epoch(registry_time)
    revision = epoch.in_force.get(operator) if epoch else None
    if revision is not None and history.get_save(operator, revision).time > fault.backup_time:
        return False
    return registry_time < time and _has_changed(history, operator, max(disk_time, registry_time), time)


def is_undetectable(history: History, operator: str, fault: DiskFault, until: float = inf) -> bool:
    """E2: return whether the silently old store of `fault` has met an old registry by `until`."""
    if fault.kind != "rolled_back" or fault.time > until:
        return False
    times = [
        each.time
        for each in history.registry_faults
        if fault.time <= each.time <= until and not _was_read(history, operator, fault.time, each.time)
    ]
    return any(_is_record_missing(history, operator, fault, time) for time in (fault.time, *times))


def has_undetectable_fault(history: History, operator: str, since: float, until: float) -> bool:
    faults = history.list_disk_faults(operator, since, until)
    return any(is_undetectable(history, operator, each, until) for each in faults)


def may_reveal_old_store(history: History, operator: str, time: float) -> bool:
    """E2: return whether some disk may still show `operator`, at `time`, that its store went back.

    That ends once it has been frozen and has channels again, or once every member has verified its link to
    it after the last fault.
    """
    faults = history.list_disk_faults(operator, 0.0, time)
    times = [each.time for each in faults if is_undetectable(history, operator, each, time)]
    if not times:
        return False
    frozen_times = [each for each in history.freezes.get(operator, ()) if times[-1] <= each < time]
    last_fault_at = max(
        each
        for each in chain(
            history.cold_starts,
            (fault.time for faults in history.disk_faults.values() for fault in faults),
            *history.revocations.values(),
        )
        if each <= time
    )
    if frozen_times and _was_read(history, operator, max(frozen_times[0], last_fault_at), time):
        return False
    reads = (history.find_last_read(name, time, has_channels=True) for name in history.saves)
    return any(
        each is None
        or each.started_at < last_fault_at
        or operator in each.result.unverified
        or (each.result.operator == operator and each.result.unverified)
        for each in reads
    )


def may_vanish(history: History, operator: str, save: Save, until: float) -> bool:
    """Return whether a fault by `until` may have erased `save` unnoticed.

    That takes E1 or E2, or a revocation, after which the registry keeps nothing about the member.
    """
    return any(
        may_erase(history, operator, fault, save)
        and (
            not is_heard(history, operator, save, fault.time)
            or is_undetectable(history, operator, fault, until)
            or history.was_revoked(operator, save.time, until)
        )
        for fault in history.list_disk_faults(operator, save.time, until)
    )


def list_binding_saves(
    history: History, operator: str, time: float, replied_by: float = inf, is_confirmed: bool = False
) -> list[Save]:
    """Return the last save that was acknowledged before `time` and must not vanish, and all later ones.

    Its reply must also precede `replied_by`, and with `is_confirmed` must have confirmed its locks. The
    result is empty if there is no such save.
    """
    saves = [each for each in history.saves.get(operator, ()) if each.time <= time]
    for index, save in reversed(list(enumerate(saves))):
        replied_at = save.confirmed_at if is_confirmed else save.acknowledged_at
        if replied_at < min(time, replied_by) and not may_vanish(history, operator, save, time):
            return saves[index:]
    return []


def has_certain_record(history: History, operator: str, time: float) -> bool:
    """Return whether no fault since the last result of `operator` has cost it its key or a certain record."""
    read = history.find_last_read(operator, time, has_channels=True)
    if read is None:
        return False
    since = read.started_at
    faults = history.list_disk_faults(operator, 0.0, time)
    lost_key_times = [each.time for each in faults if not each.has_key]
    has_old_key = any(
        each.kind != "lost" and each.backup_time <= lost_at <= each.time and each.time >= since
        for each in faults
        for lost_at in lost_key_times
    )
    return not (
        has_old_key
        or any(lost_at >= since for lost_at in lost_key_times)
        or history.has_cold_start(since, time)
        or history.was_revoked(operator, since, time)
        or may_reveal_old_store(history, operator, since)
        or has_undetectable_fault(history, operator, since, time)
    )


def count_exclusions(history: History) -> tuple[int, int]:
    """Return how many disk faults are in E1, and how many in E2."""
    faults = [(operator, fault) for operator, each in history.disk_faults.items() for fault in each]
    unheard_count = sum(
        any(
            save.acknowledged_at <= fault.time
            and may_erase(history, operator, fault, save)
            and not is_heard(history, operator, save, fault.time)
            for save in history.saves.get(operator, ())
        )
        for operator, fault in faults
    )
    return unheard_count, sum(is_undetectable(history, operator, fault) for operator, fault in faults)
