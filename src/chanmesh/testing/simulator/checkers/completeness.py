"""P6: with every agent up and connected, all report one epoch with the right verdict on their documents."""

from collections.abc import Iterator

from chanmesh.testing.simulator.history import History, Snapshot
from chanmesh.testing.simulator.oracle import is_satisfiable


def check_completeness(history: History) -> Iterator[str]:
    if history.unexplained_stall_count:
        # A retry usually succeeds, so it would hide a deadlock of the search.
        yield f"{history.unexplained_stall_count} attempts stalled without any fault"
    for snapshot in history.settled:
        yield from list(check_snapshot(snapshot)) or _check_documents(snapshot, history)


def _check_documents(snapshot: Snapshot, history: History) -> Iterator[str]:
    """Equal revision numbers do not suffice, because a restored store can reuse one."""
    covered = {epoch.number: epoch.in_force | epoch.refuted for epoch in history.epochs}
    for operator, result in snapshot.results.items():
        if (
            result.status != "pending"
            and covered.get(result.epoch, {}).get(operator) != snapshot.saved[operator]
        ):
            yield f"epoch {result.epoch} does not cover the saved document of {operator}"


def check_coverage(snapshot: Snapshot) -> Iterator[str]:
    """Every agent answered, with the same epoch, which covers its newest revision.

    A member that lost its disk cannot take part while the only document that it has is refuted, so a change
    that needs it may wait.
    """
    refuted = {name for name, result in snapshot.results.items() if result.status == "unsatisfiable"}
    unusable = refuted.intersection(snapshot.unavailable)
    for _ in snapshot.unavailable:
        unusable |= {
            name for name in snapshot.unavailable if unusable.intersection(snapshot.waiting_for.get(name, ()))
        }
    for operator, saved in snapshot.saved.items():
        result = snapshot.results.get(operator)
        if result is None:
            yield f"{operator} does not answer"
        elif result.status == "pending" and unusable.intersection(snapshot.waiting_for[operator]):
            continue
        elif result.status == "pending" or result.revision != saved.number:
            yield f"no epoch covers revision {saved.number} of {operator}"
    if len(epochs := {result.epoch for result in snapshot.results.values()}) > 1:
        yield f"the agents report epochs {sorted(epochs)}"


def check_snapshot(snapshot: Snapshot) -> Iterator[str]:
    if violations := list(check_coverage(snapshot)):
        yield from violations
    else:
        refuted = [name for name, result in snapshot.results.items() if result.status == "unsatisfiable"]
        if is_satisfiable(saved.document for saved in snapshot.saved.values()) == bool(refuted):
            yield f"{refuted} are refuted, but a central solver disagrees about the saved revisions"
        for operator, result in snapshot.results.items():
            if not set(result.unverified) <= set(snapshot.unavailable):
                yield f"{operator} has not verified its links to {result.unverified}, which are online"
