"""P3: a central solver confirms what each epoch refutes."""

from collections.abc import Iterator
from itertools import combinations

from chanmesh.testing.simulator.history import Epoch, History
from chanmesh.testing.simulator.oracle import is_satisfiable


def check_refutations(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        if epoch.refuted and _is_satisfiable_with(epoch, tuple(epoch.refuted)):
            yield f"epoch {epoch.number} refutes {sorted(epoch.refuted)}, whose revisions are satisfiable"
        # A member that lost its document cannot tell that its revision in force has the same entries.
        for owner in sorted(epoch.refuted.keys() - history.lost_disks) if epoch.in_force else ():
            if not _causes_contradiction(epoch, owner):
                yield f"epoch {epoch.number} refutes {owner}, whose revision takes part in no contradiction"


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
