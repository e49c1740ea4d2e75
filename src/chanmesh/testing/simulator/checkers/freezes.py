"""A member is frozen only if a fault has left its store without the means to resume, and only once for it."""

from collections.abc import Iterator

from chanmesh.testing.simulator.fault_model import (
    find_disk_time,
    has_certain_record,
    may_erase,
    may_reveal_old_store,
)
from chanmesh.testing.simulator.history import DiskFault, History


def check_freezes(history: History) -> Iterator[str]:
    for operator, times in history.freezes.items():
        for time in times:
            faults = _list_open_faults(history, operator, time)
            if may_reveal_old_store(history, operator, time):
                continue  # A neighbour's copy can reveal such a store until its links are verified.
            if not faults:
                yield f"{operator} was frozen at {time} s, although its store was intact"
            elif not any(_may_need_document(history, operator, fault, time) for fault in faults):
                yield f"{operator} was frozen at {time} s, with its last saved revision and a certain record"


def _list_open_faults(history: History, operator: str, time: float) -> list[DiskFault]:
    """Return the faults since the last channels of `operator` that no confirmed document has answered.

    A silently old store can take a document before a leader shows it its age.
    """
    read = history.find_last_read(operator, time, has_channels=True)
    confirmed_times = [
        save.time
        for save in history.saves.get(operator, ())
        if save.request and save.request.is_confirmation and save.acknowledged_at <= time
    ]
    return [
        fault
        for fault in history.list_disk_faults(operator, read.started_at if read else 0.0, time)
        if max(confirmed_times, default=0.0) <= fault.time
        or (
            fault.kind == "rolled_back"
            and sum(fault.time <= each < time for each in history.freezes[operator]) < 2
        )
    ]


def _may_need_document(history: History, operator: str, fault: DiskFault, time: float) -> bool:
    disk_time = find_disk_time(history, operator, fault.time)
    return (
        not has_certain_record(history, operator, time)
        or any(may_erase(history, operator, fault, save) for save in history.saves.get(operator, ()))
        or any(disk_time <= each <= fault.backup_time for each in history.freezes[operator])
    )
