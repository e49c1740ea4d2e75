"""P3: a central solver confirms what each epoch refutes."""

from collections.abc import Iterator
from itertools import combinations, islice, product

from chanmesh.testing.simulator.history import Epoch, History, SavedRevision
from chanmesh.testing.simulator.oracle import is_satisfiable

_MAX_COMBINATION_COUNT = 2_000
"""Beyond this many satisfiable combinations of saves, the checker reports a violation."""


def check_refutations(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        if not _is_satisfiable_with(epoch, ()):
            yield f"the revisions in force in epoch {epoch.number} are unsatisfiable"
        if not epoch.refuted:
            continue
        if _is_satisfiable_with(epoch, tuple(epoch.refuted)):
            yield f"epoch {epoch.number} refutes {sorted(epoch.refuted)}, whose revisions are satisfiable"
        elif _are_saves_satisfiable(history, epoch):
            yield f"epoch {epoch.number} refutes {sorted(epoch.refuted)}, but the saves are satisfiable"
        for owner in () if epoch.is_first_solve else epoch.refuted:
            is_excused = _has_lost_document(history, epoch, owner) or _needs_forgotten(history, epoch, owner)
            if not is_excused and not _causes_contradiction(epoch, owner):
                yield f"epoch {epoch.number} refutes {owner}, whose revision takes part in no contradiction"


def _are_saves_satisfiable(history: History, epoch: Epoch) -> bool:
    """Return whether each combination of saves that the leader may take for the latest is satisfiable."""
    covered = epoch.in_force | epoch.refuted
    options = [sorted(_list_latest(history, epoch, name), key=covered[name].__ne__) for name in covered]
    candidates = islice(product(*options), _MAX_COMBINATION_COUNT)
    return all(is_satisfiable(each.document for each in revisions) for revisions in candidates)


def _list_latest(history: History, epoch: Epoch, operator: str) -> list[SavedRevision]:
    """Return the saves of `operator` before `epoch`, from the newest that a read has told the leader of."""
    reads = [
        read for read in history.reads if read.result.operator == operator and read.ended_at < epoch.time
    ]
    is_known = reads and not history.was_disk_lost(operator, 0.0, epoch.time)
    number = reads[-1].acknowledged_revision if is_known else 0
    return [each for time, each in history.saves[operator] if time < epoch.time and each.number >= number]


def _has_lost_document(history: History, epoch: Epoch, owner: str) -> bool:
    """Return whether `owner` may lack its revision in force, and so cannot compare a proof with it."""
    if owner not in epoch.in_force:
        return False
    in_force = epoch.in_force[owner]
    saved_at = min(
        time for time, revision in history.saves[owner] if revision == (in_force.whole or in_force)
    )
    return any(saved_at <= time <= epoch.time for time in history.lost_disks.get(owner, ()))


def _needs_forgotten(history: History, epoch: Epoch, owner: str) -> bool:
    """Return whether `owner` needed a joint attempt with a refuted member that the registry forgot."""
    earlier = [
        each for each in history.epochs if each.time < epoch.time and each.history_id != epoch.history_id
    ]
    forgotten = {
        name for each in earlier for name in each.in_force if name in epoch.refuted
    } - epoch.in_force.keys()
    return any(
        forgotten.intersection(attempt.initiators) - {owner}
        and epoch.refuted[owner].document in attempt.documents.get(owner, ())
        for attempt in history.attempts.values()
        if owner in attempt.initiators
    )


def _is_satisfiable_with(epoch: Epoch, owners: tuple[str, ...]) -> bool:
    revisions = epoch.in_force | {owner: epoch.refuted[owner] for owner in owners}
    return is_satisfiable(revision.document for revision in revisions.values())


def _causes_contradiction(epoch: Epoch, owner: str) -> bool:
    """Return whether the refuted revision of `owner` makes a satisfiable set of others unsatisfiable."""
    others = [name for name in epoch.refuted if name != owner]
    return any(
        not _is_satisfiable_with(epoch, (owner, *subset)) and _is_satisfiable_with(epoch, subset)
        for size in range(len(others) + 1)
        for subset in combinations(others, size)
    )
