"""P3: a central solver confirms what each epoch refutes."""

from collections.abc import Iterator
from itertools import islice, product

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
            if _is_satisfiable_with(epoch, (owner,)):
                yield f"epoch {epoch.number} refutes {owner}, whose revision fits those in force"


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


def _is_satisfiable_with(epoch: Epoch, owners: tuple[str, ...]) -> bool:
    revisions = epoch.in_force | {owner: epoch.refuted[owner] for owner in owners}
    return is_satisfiable(revision.document for revision in revisions.values())
