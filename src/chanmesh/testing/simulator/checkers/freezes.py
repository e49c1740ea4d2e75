"""A member is frozen only if a fault has left its store without the means to resume, and only once for it."""

from collections.abc import Iterator

from chanmesh.testing.simulator.fault_model import (
    find_disk_time,
    has_certain_record,
    has_undetectable_fault,
    may_erase,
)
from chanmesh.testing.simulator.history import DiskFault, History


def check_freezes(history: History) -> Iterator[str]:
    for operator, times in history.freezes.items():
        for time in times:
            faults = history.list_disk_faults(operator, _find_last_recovery(history, operator, time), time)
            if has_undetectable_fault(history, operator, 0.0, time):
                continue  # A neighbour's copy can reveal such a store at any later time.
            if not faults:
                yield f"{operator} was frozen at {time} s, although its store was intact"
            elif not any(_may_need_document(history, operator, fault, time) for fault in faults):
                yield f"{operator} was frozen at {time} s, with its last saved revision and a certain record"


def _find_last_recovery(history: History, operator: str, time: float) -> float:
    """Return when `operator` last gave a result, or saved a document while it was frozen."""
    read = history.find_last_read(operator, time, has_channels=True)
    confirmations = (
        save.time
        for save in history.saves.get(operator, ())
        if save.request and save.request.is_confirmation and save.acknowledged_at <= time
    )
    return max([read.started_at if read else 0.0, *confirmations])


def _may_need_document(history: History, operator: str, fault: DiskFault, time: float) -> bool:
    disk_time = find_disk_time(history, operator, fault.time)
    return (
        not has_certain_record(history, operator, time)
        or any(may_erase(history, operator, fault, save) for save in history.saves.get(operator, ()))
        or any(disk_time <= each <= fault.backup_time for each in history.freezes[operator])
    )
