"""P3: an epoch is unsatisfiable only if a central solver refutes the revisions that it covers."""

from collections.abc import Iterator

from chanmesh.simulator.history import History
from chanmesh.simulator.oracle import is_satisfiable


def check_refutations(history: History) -> Iterator[str]:
    for epoch in history.epochs:
        if not epoch.is_solved and is_satisfiable(revision.document for revision in epoch.covered.values()):
            yield f"epoch {epoch.number} is unsatisfiable, but its revisions have a solution"
