"""P10: the refutation of the last epoch passes its audit. It may fail, but not hang, after a lost disk."""

from collections.abc import Iterator

from chanmesh.simulator.history import History, Snapshot


def check_audits(history: History) -> Iterator[str]:
    for snapshot in history.settled:
        yield from check_audit(snapshot, history)


def check_audit(snapshot: Snapshot, history: History) -> Iterator[str]:
    if snapshot.audit_state in (None, "verified"):
        return
    if snapshot.audit_state == "running" or not history.has_lost_disk:
        yield f"the audit of the last epoch is {snapshot.audit_state}"
